# A restored epoch on a retired group held for good

**Found by** two testers, both models, with `restore/restored_epoch_on_retired_group_holds.py` and `restore/restore_breaks_retention_after_upgrade.py`.

**Symptom.** A rollback erased the prune that preceded a group's retirement. After the restore, that epoch's keys held instead of being refused, and retention failed in every run.

**Cause.** If the journal lacked the prune, or an earlier release had confirmed it, the restore only sealed the epoch. It kept a stripe on nodes that were gone.

**Fix.** A retirement proves that all of the group's epochs were pruned. The restore, and every later registry change, prunes each restored epoch of a retired group again.
A committee's highest epoch waits until its successor is registered, because a prune of it would end the committee. Its keys on that group hold until then.

**Cost.** None.

**Tests.** Both scripts, and `TestRestoreSealsARetiredGroupsEpochWhosePruneIsUnknown`.
