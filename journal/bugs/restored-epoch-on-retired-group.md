# A restored epoch on a retired group held for good

**Found by** two testers, both models, with `restore/restored_epoch_on_retired_group_holds.py` and `restore/restore_breaks_retention_after_upgrade.py`.

**Symptom.** A rollback erased the prune that preceded a group's retirement. After the restore, that epoch's keys held instead of being refused, and retention failed in every run.

**Cause.** If the journal lacked the prune, or an earlier release had confirmed it, the restore only sealed the epoch. It kept a stripe on nodes that were gone.

**Fix.** The restore, and every later registry change, prunes a retired group's restored epoch again if the journal shows that a log has held its prune.
A committee's highest epoch waits until its successor is registered, because a prune of it would end the committee.

**A bug in the first fix.** It took the retirement alone as proof of the prune. A tester then brought back an abandoned retirement, and the fix deleted the records of an epoch that was never pruned (`restore/automatic_prune_deletes_live_epoch.py`).

**Still open.** If the journal lacks the prune, as in the first script, the keys hold and retention fails until the operator applies a `prune` line. Each registry change names those epochs.
That history looks like the one with the abandoned retirement, and a hold of a sealed key is the lesser harm. A complete fix would let other groups refuse such keys, and let retention skip retired groups.

**Cost.** While such an epoch exists, each registry change reads the whole journal.

**Tests.** The other two scripts, and `TestRestoreSealsARetiredGroupsEpochWhosePruneIsUnknown`.
