# Merging journals raised a false rollback alarm

**Found by** the tester "restore", a model (RESTORE-11).

**Symptom.** After `cp -n` from an older journal, every change failed and advised `restore --all`.

**Cause.** Commands renamed and deleted markers, and the merge brought them back.

**Fix.** The journal only grows. Each confirmation records a restore ID, which shows whether it predates the last restore.

**Limit.** The second release's confirmations have no ID. One that is first merged after a restore, from beyond that restore's log position, still raises the alarm.

**Cost.** Two empty files per lost update.

**Tests.** `TestMergingJournalsAfterARestoreRaisesNoAlarm`.
