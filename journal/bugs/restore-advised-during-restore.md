# A command that overlapped a restore advised another

**Found by** a model as a lead. Another reproduced it in 4 of 4 restores after a rollback, and in none of 8 without one.

**Symptom.** `registry prune` ran during `restore --all`, and succeeded after it. Its output said to run `restore --all`, which would have sealed the new epochs.

**Cause.** Nodes serve the log from the restore's order on, and it lacks the journal's updates until their replay. The alarm was true, and its advice was not.

**Fix.** The advice excepts a running restore. It is unconditional, because that restore may use another copy of `admin/`. The alarm stays, because the restore may be interrupted.

**Test.** `TestOnlyARestoreOfEveryGroupEndsTheRollbackAlarm`.
