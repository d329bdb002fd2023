#!/bin/bash
# A mesh of five owners uses an external CA, and grows to six.
# Expected: the first run names the request and releases the lock that `identity install` needs, and the second completes.
source "$HARNESS_DIRECTORY/harness.sh"
install_certificates() {
  for request; do
    openssl x509 -req -in "$request" -CA issuing.pem -CAkey issuing.key -copy_extensions copy -days 30 -out signed.pem 2>/dev/null
    "$QCMESH" identity install signed.pem "${request%/*}" >/dev/null || abort_setup "identity install"
  done
}
create_mesh --nodes 5
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout issuing.key -out issuing.pem -subj /CN=Company -days 30 2>/dev/null || abort_setup openssl
{ "$QCMESH" ca add --certificate issuing.pem && "$QCMESH" identity request; } >/dev/null || abort_setup "ca add --certificate"
install_certificates qcmesh-data/{admin,client,nodes/*}/request.pem
"$QCMESH" ca retire --force >/dev/null && start_nodes 0 1 2 3 4 || abort_setup "start"
register_committee

timeout 20 "$QCMESH" topology grow --timeout 1h >grow.log 2>&1
(($? == 2)) && grep -q request.pem grow.log || record_failure "the first run did not end with a request: $(cat grow.log)"
install_certificates qcmesh-data/nodes/node-5000000/request.pem
start_node 5000000
"$QCMESH" topology grow --timeout 60s || record_failure "the second run"
verify_release 1 first --receipt before.json || record_failure "no acceptance before the renewal"

"$QCMESH" identity request >/dev/null || record_failure "identity request"
install_certificates qcmesh-data/nodes/*/request.pem
stop_node 0 KILL
stop_node 1 KILL
verify_release 2 second --receipt after.json || record_failure "no acceptance by four owners"
for receipt in before.json after.json; do
  "$QCMESH" receipt verify "$receipt" --ca qcmesh-data/client/ca.pem || record_failure "$receipt is invalid"
done
print_result
