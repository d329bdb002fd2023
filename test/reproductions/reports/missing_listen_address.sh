#!/bin/bash
# Starts node-0 with a config.json whose "listen" lacks "metrics", and node-1 with one that lacks "api".
# Expected: a node exits 2 and names the field, or binds no unconfigured address. CONTROL=1 keeps the fields. Needs root for a network namespace.
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
source "$HARNESS_DIRECTORY/harness.sh"
ip link set lo up || abort_setup "network namespace"
create_mesh
fields=(metrics api)
for index in 0 1; do
  path=qcmesh-data/nodes/node-$index/config.json
  [ -n "${CONTROL:-}" ] || { jq "del(.listen.${fields[index]})" "$path" >edited.json && mv edited.json "$path"; }
  start_node "$index"
done
for index in 2 3 4; do start_node "$index"; done
sleep 4
echo "node-1 /readyz: $(get_metrics_path 1 /readyz)"
for index in 0 1; do
  address=$(ss --listening --tcp --numeric --processes --no-header | awk -v pid="pid=${node_pids[$index]}," 'index($0, pid) && $4 !~ /^127/ { print $4 }')
  [ -z "$address" ] || record_failure "without listen.${fields[index]}, node-$index listens on $address"
done
print_result
