#!/bin/bash
# One record of a signing history is deleted.
# Expected: `sign` refuses a second digest for that round, and still signs a new round. CONTROL=1 deletes nothing.
source "$HARNESS_DIRECTORY/harness.sh"
# sign_round ROUND MESSAGE [FLAG]
sign_round() { "$QCMESH" sign --history "$PWD/approver-history" --mesh local --committee eur --epoch 1 --round "$1" --message "$2" "${@:3}" key.pem >/dev/null; }

"$QCMESH" keygen --output key.pem >/dev/null 2>&1 || abort_setup keygen
sign_round 1 first --create-history || abort_setup "sign round 1"
[ -n "${CONTROL:-}" ] || rm approver-history/?/"$(echo 'local eur 1 1' | sha256sum | cut -d ' ' -f 1)" || abort_setup "delete the record"
! sign_round 1 second || record_failure "expected a refusal of a second digest for round 1, got a signature"
sign_round 2 first || record_failure "expected a signature of round 2"
print_result
