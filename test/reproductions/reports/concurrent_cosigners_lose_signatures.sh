#!/bin/bash
# Ten approvers add their signatures to one certificate at once. --certificate names it by a relative path, and --output by the absolute one.
# Expected: the file has the signature of every command that exits 0. CONTROL=1 uses one spelling for both.
source "$HARNESS_DIRECTORY/harness.sh"
for index in {0..10}; do "$QCMESH" keygen --output "$index.pem" >/dev/null 2>&1 || abort_setup keygen; done
output_path=$PWD/release.json
[ -z "${CONTROL:-}" ] || output_path=release.json
for attempt in 1 2 3; do
  "$QCMESH" sign --committee eur --epoch 1 --round 1 --message release --output release.json 0.pem 2>/dev/null || abort_setup sign
  signer_pids=() expected_count=1
  for index in {1..10}; do
    "$QCMESH" sign --certificate release.json --output "$output_path" "$index.pem" 2>/dev/null & signer_pids+=($!)
  done
  for pid in "${signer_pids[@]}"; do wait "$pid" && expected_count=$((expected_count + 1)); done
  signature_count=$(jq '.signatures | length' release.json)
  ((signature_count == expected_count)) || record_failure "$expected_count commands exited 0, and the file has $signature_count signatures"
done
print_result
