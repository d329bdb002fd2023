#!/bin/bash
# Runs `evidence watch` and a gateway on a second host (a network namespace). After a 6 s pause of the verifiers, that host gets a new IP address, and a signer equivocates.
# Expected: the watch prints the proof within WAIT_SECONDS (60), as the gateway lists it. CONTROL=1 keeps the address. Needs root.
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
source "$HARNESS_DIRECTORY/harness.sh"
wait_seconds=${WAIT_SECONDS:-60}

unshare --net sleep $((wait_seconds + 120)) & client_host_pid=$!
helper_pids+=($client_host_pid)
sleep 0.5
client_host=(nsenter --target "$client_host_pid" --net)
{
  ip link set lo up && ip link add mesh type veth peer name service netns "$client_host_pid" &&
    ip address add 10.99.0.1/24 dev mesh && ip link set mesh up &&
    "${client_host[@]}" ip address add 10.99.0.2/24 dev service && "${client_host[@]}" ip link set service up
} || abort_setup "network namespaces"
echo 10.99.0.1 >hosts.txt
start_mesh --hosts hosts.txt --anchor-directory "$PWD/anchors"
mkdir service && cp -r qcmesh-data/client service/

"${client_host[@]}" "$QCMESH" evidence watch --directory service >watch.out 2>watch.err & watch_pid=$!
"${client_host[@]}" "$QCMESH" gateway --directory service --listen unix:gateway.sock 2>gateway.log &
helper_pids+=($watch_pid $!)
sleep 2
# During any short outage, the watch connects to all five verifiers of group 0.
kill -STOP "${node_pids[@]}"; sleep 6; kill -CONT "${node_pids[@]}"
wait_until 20 verify_release 1 first || abort_setup "no acceptance after the pause"
sleep 2

if [ -z "${CONTROL:-}" ]; then
  "${client_host[@]}" ip address delete 10.99.0.2/24 dev service
  "${client_host[@]}" ip address add 10.99.0.3/24 dev service
fi
start_seconds=$SECONDS
verify_release 1 second >/dev/null
list_with_new_process() { "${client_host[@]}" "$QCMESH" evidence list --directory service | grep -q bank-a/signer; }
list_through_gateway() {
  curl --silent --max-time 8 --noproxy '*' --unix-socket gateway.sock --json '{}' http://localhost/qcmesh.v1.VerifierService/ListEvidence | grep -q bank-a/signer
}
wait_until 10 list_with_new_process || abort_setup "a new process on the client host lists no proof"
echo "a new process lists the proof after $((SECONDS - start_seconds)) s"
wait_until 45 list_through_gateway && echo "the gateway lists the proof after $((SECONDS - start_seconds)) s"
if wait_until $((wait_seconds - SECONDS + start_seconds)) grep -q bank-a/signer watch.out; then
  echo "the watch prints the proof after $((SECONDS - start_seconds)) s"
elif kill -0 "$watch_pid"; then
  sort watch.err | uniq -c
  record_failure "the watch still runs, and has printed no proof for $((SECONDS - start_seconds)) s"
fi
print_result
