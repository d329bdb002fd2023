#!/bin/bash
# Runs `verify --json` while no verifier runs.
# Expected: the hold has a positive retryAfterMs, as a gateway's does in the same situation.
source "$HARNESS_DIRECTORY/harness.sh"

start_mesh
for index in 0 1 2; do stop_node "$index"; done
[[ -n ${CONTROL:-} ]] || for index in 3 4; do stop_node "$index"; done
response=$(verify_release 1 first --json --timeout 2s 2>/dev/null | jq -c '{verdict, reason, retryAfterMs}')
echo "$response"
[[ $(jq -r .verdict <<<"$response") == VERDICT_HOLD ]] || abort_setup "expected a hold"
(($(jq .retryAfterMs <<<"$response") > 0)) || record_failure "expected retryAfterMs above 0; actual: $response"
print_result
