# A restore did not replay the seal of an earlier restore

**Found by** the tester `t-ops`, a model, with `restore/restore_reopens_epoch_of_retired_group.py` and `restore/restore_skips_update_after_lost_restore.py`.

**Symptom.** After a rollback past a restore, an update that pruned its sealed epoch was skipped. The result named too low an epoch. If the group was retired, its epoch was open again, and no epoch could be registered.

**Cause.** The replay omits restores, and precedes the new one's seal. A prune without a seal made its whole update invalid. No restore covered a retired group.

**Fix.** The replay first seals what a lost update prunes, in an update of its own, because the lost one may have the maximum size. A restore also seals the unpruned epochs of retired groups, for a journal that lacks their prunes.

**A bug in the first fix.** That update ended the suspension under which retention prunes, so the prune was not replayed. Such a prune now carries its seals (`TestRestoreReplaysRetentionsPruneWhoseSealCameFromALostRestore`).

**Cost.** None.

**Tests.** `TestRestoreReplaysAPruneWhoseSealCameFromALostRestore`, `TestRestoreSealsARetiredGroupsEpochWhosePruneIsUnknown`.
