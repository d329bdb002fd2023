# A power loss just after a second restore forced a third

**Found** by a tester, a model, with `restore/power_loss_after_second_restore.py`. A group was restored twice within minutes and then lost power. Its intact disks were known stale.

**Cause.** The power loss undid the marker's rename, so the marker named an incarnation that the rollback had erased. The group's history lacked that incarnation, and only those below the restore's ID were exempt.
After an earlier restore, incarnations are above that ID.

**Fix.** The disk's stops alone decide, and a stale disk's recovery adds the anchor and its markers to them: see [the drill](drilled-backup-passes-anchor.md). It has no further cost.

**Test.** `TestMarkerOfAnErasedIncarnationNeedsNoFurtherRestore`, which fails without that fix.
