#!/bin/bash
# The command and the gateway of the release a884166 have "replicas": 3 in a mesh with groups of 5. Only two nodes answer them.
# Those two then die, and a correctly configured client submits another digest for the same round to the other three.
# Expected: the released programs never accept, and name the upgrade. Needs Go and the Git history in $QCMESH_SOURCE.
source "$HARNESS_DIRECTORY/harness.sh"

mkdir release
git -C "${QCMESH_SOURCE:?}" archive a884166 | tar --extract --directory release || abort_setup "git archive"
CGO_ENABLED=0 go build -C release -trimpath -o "$PWD/qcmesh-released" ./cmd/qcmesh || abort_setup "go build"

is_accepted_by_command() { sign_release "$1" first | ./qcmesh-released verify - --client-directory service; }
call_gateway() {
  curl --silent --max-time 8 --unix-socket gateway.sock --json "{\"certificate\": $(sign_release "$1" first)}" \
    http://localhost/qcmesh.v1.VerifierService/Verify
}
is_accepted_by_gateway() { call_gateway "$1" | grep -q VERDICT_ACCEPT; }

start_mesh
cp -r qcmesh-data/client service
jq '.replicas = 3' qcmesh-data/client/config.json >service/config.json
./qcmesh-released gateway --client-directory service --listen unix:gateway.sock 2>gateway.log & gateway_pid=$!
helper_pids+=("$gateway_pid")
output=$(is_accepted_by_command 8 2>&1) && record_failure "verify with five nodes: expected an error; actual: accept"
[[ $output == *upgrade* ]] || record_failure "verify with five nodes: expected an error that names the upgrade; actual: $output"
is_rejected_by_gateway() { call_gateway 9 | grep -q upgrade; }
wait_until 10 is_rejected_by_gateway || record_failure "gateway with five nodes: expected an error that names the upgrade; actual: $(call_gateway 9)"
kill -STOP "${node_pids[2]}" "${node_pids[3]}" "${node_pids[4]}"
is_accepted_by_command 1 && record_failure "verify with two of five nodes: expected no acceptance; actual: accept"
is_accepted_by_gateway 2 && record_failure "gateway with two of five nodes: expected no acceptance; actual: VERDICT_ACCEPT"
{ kill -KILL "$gateway_pid"; wait "$gateway_pid"; } 2>/dev/null
stop_node 0 KILL; stop_node 1 KILL
kill -CONT "${node_pids[2]}" "${node_pids[3]}" "${node_pids[4]}"
echo "second digest of round 1: $(verify_release 1 second 2>&1 | head -1)"
print_result
