#!/bin/bash
# Starts a new mesh with one qcmesh binary of any version, and runs that binary's load once.
# Prints the JSON of `qcmesh load`, with totalPssMiB: the proportional set size of all verifiers afterwards.
# Unresolved requests are a result. A violation or a missing result sets the exit status to 1.
set -euo pipefail

if (($# < 2)); then
	echo "usage: [SERVER_CPUS=LIST] [LOAD_CPUS=LIST] [BASE_PORT=24000] [START_DELAY_SECONDS=N] $0 BINARY VERIFIER_COUNT [LOAD_FLAG...]" >&2
	exit 2
fi
binary=$1 verifier_count=$2
shift 2
allowed_cpus=$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)
readiness_timeout_seconds=120

directory=$(mktemp -d)
touch "$directory/up.log"
taskset -c "${SERVER_CPUS:-$allowed_cpus}" "$binary" up --directory "$directory/mesh" \
	--nodes "$verifier_count" --base-port "${BASE_PORT:-24000}" >"$directory/up.log" 2>&1 &
supervisor_pid=$!
trap 'kill "$supervisor_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

until grep -q "^$verifier_count of $verifier_count nodes are ready" "$directory/up.log"; do
	if ((SECONDS > readiness_timeout_seconds)) || ! kill -0 "$supervisor_pid" 2>/dev/null; then
		echo "$verifier_count nodes were not ready after $SECONDS s:" >&2
		tail -n 5 "$directory/up.log" >&2
		exit 1
	fi
	sleep 0.1
done

# With many nodes, the delay lets the registration and the building of key tables end before the warm-up.
if [[ -n ${START_DELAY_SECONDS:-} ]]; then
	set -- "$@" --start-at $((EPOCHSECONDS + START_DELAY_SECONDS))
fi
taskset -c "${LOAD_CPUS:-$allowed_cpus}" "$binary" load --directory "$directory/mesh" --json "$@" >"$directory/result.json" || true
total_pss_mib=$(pgrep -P "$supervisor_pid" | sed 's|.*|/proc/&/smaps_rollup|' |
	xargs -P 16 -n 32 grep -h '^Pss:' | awk '{ total += $2 } END { print int(total / 1024) }')
jq -c ".totalPssMiB = $total_pss_mib" "$directory/result.json"
[[ $(jq .violationCount "$directory/result.json") == 0 ]]
