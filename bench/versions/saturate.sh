#!/bin/bash
# Finds the highest sustained rate of one group, with the criterion and the resolution of cmd/compare.
# Prints the JSON of every run of measure.sh, with offeredRate and sustained.
set -euo pipefail

if (($# < 2)); then
	echo "usage: $0 BINARY INITIAL_RATE [LOAD_FLAG...]" >&2
	exit 2
fi
binary=$1 rate=$2
shift 2

previous_sustained=
while ((rate >= 100)); do
	result=$("$(dirname "$0")/measure.sh" "$binary" 5 --rate "$rate" --warm-up 1s --duration 4s --timeout 2s "$@" |
		jq -c ".offeredRate = $rate | .sustained = (.unresolvedCount == 0 and .acceptedCount == .count and .p99Ms < 250)") || {
		echo "the run at $rate/s failed: $result" >&2
		exit 1
	}
	echo "$result"
	sustained=$(jq .sustained <<<"$result")
	if [[ $sustained != "${previous_sustained:-$sustained}" ]]; then
		exit 0
	fi
	previous_sustained=$sustained
	if [[ $sustained == true ]]; then
		rate=$((rate * 11 / 10))
	else
		rate=$((rate * 10 / 11))
	fi
done
echo "no rate down to 100/s was sustained" >&2
exit 1
