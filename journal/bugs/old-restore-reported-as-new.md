# An old, killed restore was reported as a new success

**Found by** the tester `t-ops`, a model, with `restore/old_unfinished_restore_reports_success.py`.

**Symptom.** A restore was killed after its seal, and epoch 2 went into use. After a later rollback of whole machines, a plain `restore` exited 0 and sealed nothing. Epoch 2 accepted a second digest.

**Cause.** A run without waiting groups resumed any order that had no `.finished` file, and printed its result as its own.

**Fix.** It resumes an order only while that order's groups serve no open epoch, and for an hour, because the rollback may also have erased the new epochs. Otherwise it fails and asks for `--group` or `--all`.
A resumed run says that it seals nothing more.

**Cost.** A later rerun does not print the list of sealed committees. `committee` shows them.

**Tests.** `TestUnfinishedRestoreIsNotReportedOnceItsGroupsServeANewEpoch`, `TestOnlyARecentRestoreIsResumed`.
