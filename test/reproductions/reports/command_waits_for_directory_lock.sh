#!/bin/bash
# Runs `evidence export --timeout 2s --output DIRECTORY/evidence.json` while DIRECTORY has a flock: a running node's data/, and a directory under flock(1) as in a cron job.
# Expected: within 15 s the command writes the file, fails, or says that it waits. CONTROL=1 uses directories without a lock.
source "$HARNESS_DIRECTORY/harness.sh"
start_mesh
verify_release 1 first >/dev/null; verify_release 1 second >/dev/null
mkdir backups other

check_export() {
  local description=$1; shift
  timeout --kill-after 3 15 "$@" 2>error.txt
  local status=$?
  echo "$description: exit status $status, standard error: $(cat error.txt)"
  ((status < 124)) || [ -s error.txt ] || record_failure "$description: no result and no message in 15 s; exit status $status (137: it also ignored SIGTERM)"
} 2>/dev/null
data_directory=qcmesh-data/nodes/node-0/data locked_directory=backups
[ -z "${CONTROL:-}" ] || data_directory=other locked_directory=other
check_export "export to a data volume" "$QCMESH" evidence export --timeout 2s --output "$data_directory/evidence.json"
check_export "export under flock(1)" flock --no-fork "$locked_directory" "$QCMESH" evidence export --timeout 2s --output backups/evidence.json
print_result
