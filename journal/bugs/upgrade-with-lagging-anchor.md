# A lagging anchor of an earlier release forced a restore

**Found** by a tester (a model), with `storage/upgrade_after_power_loss_forces_restore.py`, `storage/upgrade_after_kill.py` and `storage/old_anchor_after_upgrade.py`. After a power loss before the upgrade, or with anchors from before
a884166's last start, all five intact disks were known stale, and some were after a kill at its activation. So they were after a restore by d04990d and a power loss that undid the marker's rename.

**Cause.** Since the list of stops lost its base, a disk covered only the incarnations in that list. a884166 keeps no list, and does not sync its anchor.

**Fix.** If the list does not cover an anchor, the node reads its log from the anchor's position to the first state of a recovery, which says where that incarnation stopped. A list's base, and in a disk without a list the node's observation
of itself, count as stops of their own incarnations. They cover the anchor that a refill or restore saw. Covering every lower incarnation again was rejected, because a backup that was booted in isolation would pass.

**Cost.** Such a start reads the log that the anchor's incarnation wrote after the anchor.

**Limit.** A disk of a884166 is still known stale if a prune has removed that part of its log, or if the anchor is from before its refill or restore and a later report or start has replaced the observation.

**Tests.** `TestLaggingAnchorsOfAnEarlierReleaseNeedNoRestore` and `TestBaseOfAnEarlierStopListCoversOnlyItsIncarnation` failed before the fix.
