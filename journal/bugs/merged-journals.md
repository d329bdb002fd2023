# Merging journals raised a false rollback alarm

**Found by** the tester "restore", a model (RESTORE-11).

**Symptom.** After `cp -n` from an older journal, every change failed and advised `restore --all`.

**Cause.** Commands renamed and deleted markers, and the merge brought them back.

**Fix.** The journal only grows. Each confirmation records a restore ID, which shows whether it predates the last restore.

**A bug in the first fix.** It read only the last restore of group 0, so a group that was added after a whole-mesh restore revived the alarm. A tester, a model, found that. Every restore in the log counts now (`TestAddedGroupDoesNotReviveTheRollbackAlarm`).

**The second release's journals.** Their confirmations have no ID, so one from beyond the restore's log position still raised the alarm. A model found that by reading.
A restore's entry now has a format that earlier releases cannot read, so they confirm nothing after it, and a confirmation is written atomically, so a crash leaves none empty.
One without an ID is therefore older than such a restore (`TestMergingAnEarlierReleasesJournalAfterARestoreRaisesNoAlarm`). That costs one sync per confirmation.

**Cost.** Two empty files per lost update.

**Tests.** `TestMergingJournalsAfterARestoreRaisesNoAlarm`.
