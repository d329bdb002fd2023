#!/usr/bin/env bash
# Compares the signature verifier with the rejected designs in variants/, each a patch to internal/signature.
# All builds run at once on one CPU, so they meet the same interference. Each output line is a build and its
# median µs per 8-signature certificate in three rounds.
#
# Usage: bench/signature/compare.sh [BENCHMARK_PATTERN [CPU_INDEX]]
#        bench/signature/compare.sh --check    only tests that every patch still applies
set -euo pipefail
pattern=${1:-VerifyBatch/ifma/zipf/batch=32/cache=128}
cpu_index=${2:-0}
repository=$(cd "$(dirname "$0")/../.." && pwd)
if [[ $pattern == --check ]]; then
  for patch_file in "$repository"/bench/signature/variants/*.patch; do
    git -C "$repository" apply --check "$patch_file"
  done
  exit
fi
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT

build_variant() (
  local name=$1 patch_file=${2:-}
  mkdir -p "$build_directory/$name/internal"
  cd "$build_directory/$name"
  cp "$repository"/go.{mod,sum} .
  cp -r "$repository/internal/signature" internal/
  if [[ -n $patch_file ]]; then
    git apply "$patch_file"
    go generate ./...
  fi
  go test -c -o benchmark ./internal/signature/batch
)

build_variant current
for patch_file in "$repository"/bench/signature/variants/*.patch; do
  build_variant "$(basename "$patch_file" .patch)" "$patch_file"
done

cd "$build_directory"
for _ in 1 2 3; do
  process_ids=()
  for name in *; do
    taskset -c "$cpu_index" "$name/benchmark" -test.run '^$' -test.bench "$pattern" -test.benchtime 10s >>"$name/output" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do
    wait "$process_id" || { cat ./*/output; exit 1; }
  done
done
for name in *; do
  printf '%-20s %s\n' "$name" "$(grep -oE '[0-9.]+ median' "$name/output" | cut -d' ' -f1 | xargs)"
done
