#!/bin/bash
# `evidence export --output LOG` refuses the JSON Lines of a watch only if they are two or more. With one line or none it replaces
# LOG. The running watch then writes to the unlinked file and advances its resume file. CONTROL=1 exports after two proofs.
source "$HARNESS_DIRECTORY/harness.sh"
start_mesh
"$QCMESH" evidence watch --json --resume-file resume.json >>evidence.json & helper_pids+=($!)
equivocate() { for message in a b; do "$QCMESH" sign --allow-equivocation --committee eur --epoch 1 --round "$1" --message $message "$2.pem" 2>/dev/null | "$QCMESH" verify - >/dev/null; done; sleep 2; }
equivocate 1 a
[[ -z ${CONTROL:-} ]] || equivocate 2 b
"$QCMESH" evidence export --output evidence.json; echo "export exited $?"
equivocate 2 b; equivocate 3 c
kill "${helper_pids[0]}"; wait "${helper_pids[0]}"
timeout 3 "$QCMESH" evidence watch --json --resume-file resume.json >>evidence.json
proof_count=$("$QCMESH" evidence verify evidence.json | wc -l)
((proof_count == 3)) || record_failure "the watch's log has $proof_count of 3 proofs, and its resume file is past all"
print_result
