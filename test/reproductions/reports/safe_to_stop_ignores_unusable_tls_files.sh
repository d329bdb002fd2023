#!/bin/bash
# The cert.pem of a running node is overwritten with text that is no certificate, so the node cannot start again.
# Expected: `status --safe-to-stop` does not exit 0 for that node. CONTROL=1 keeps the file, and expects 0.
source "$HARNESS_DIRECTORY/harness.sh"
start_mesh
wait_until 20 "$QCMESH" status --safe-to-stop node-0 || abort_setup "node-0 is never safe to stop"
if [ -z "${CONTROL:-}" ]; then
  echo damaged >qcmesh-data/nodes/node-0/cert.pem
  has_unusable_files() { get_metrics_path 0 /metrics | grep -x 'qcmesh_tls_files_usable 0'; }
  wait_until 60 has_unusable_files || abort_setup "node-0 does not notice its cert.pem"
  ! "$QCMESH" status --safe-to-stop node-0 >/dev/null || record_failure "expected a nonzero exit status for a node that cannot start again, got 0"
fi
print_result
