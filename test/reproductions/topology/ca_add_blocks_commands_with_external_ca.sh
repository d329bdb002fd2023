#!/bin/bash
# A mesh uses an external CA. The operator runs step 1 of "Rotate the CA", `ca add`, to return to a CA of its own.
# Expected (SEC-18): commands keep working until `ca activate`. CONTROL=1 omits `ca add`.
source "$HARNESS_DIRECTORY/harness.sh"
create_mesh --nodes 5
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout issuing.key -out issuing.pem -subj /CN=Company -days 30 2>/dev/null || abort_setup openssl
{ "$QCMESH" ca add --certificate issuing.pem && "$QCMESH" identity request; } >/dev/null || abort_setup "ca add --certificate"
for request in qcmesh-data/{admin,client,nodes/*}/request.pem; do
  openssl x509 -req -in "$request" -CA issuing.pem -CAkey issuing.key -copy_extensions copy -days 30 -out signed.pem 2>/dev/null
  "$QCMESH" identity install signed.pem "${request%/*}" >/dev/null || abort_setup "identity install"
done
"$QCMESH" ca retire --force >/dev/null && start_nodes 0 1 2 3 4 || abort_setup "start"
register_committee
[ "${CONTROL:-}" = 1 ] || "$QCMESH" ca add >/dev/null || abort_setup "ca add"
for command in status "registry apply registry.jsonl" "evidence list" "identity revoke bank-7 --force" "restore --all --dry-run"; do
  output=$("$QCMESH" $command 2>&1) || record_failure "$command: $output"
done
print_result
