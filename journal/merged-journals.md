# Merging journals raised a false rollback alarm

**Found by** the tester "restore", a model (RESTORE-11).

**Symptom.** After `cp -n` from an older journal, every change failed and advised `restore --all`.

**Cause.** Commands renamed and deleted markers, and the merge brought them back.

**Fix.** The journal only grows. Each confirmation records a restore ID, which shows whether it predates the last restore.

**A bug in the first fix.** It read only the last restore of group 0, so a group that was added after a whole-mesh restore revived the alarm. A tester, a model, found that. Every restore in the log counts now (`TestAddedGroupDoesNotReviveTheRollbackAlarm`).

**Limit.** The second release's confirmations have no ID. One that is first merged after a restore, from beyond that restore's log position, still raises the alarm.

**Cost.** Two empty files per lost update.

**Tests.** `TestMergingJournalsAfterARestoreRaisesNoAlarm`.
