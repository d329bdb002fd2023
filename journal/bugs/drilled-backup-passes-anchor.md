# A backup passed the anchors after a restore drill

**Found** by a testing model, with `storage/drilled_backup_passes_anchor.py`. A backup was booted twice, rolled back and restored in isolation. It later replaced every `data/`, and a key got a second digest.

**Cause.** The [list of stops](booted-backup-passes-anchor.md) had a base, and covered everything below it by order. The recovery of a stale disk raised the base to the drill's anchor, and so above the real mesh's incarnations.
A list that began after an earlier release's test boots had such a base too.

**First attempt.** `saveStops` added only the incarnations of the anchor, the markers and the reports. 2 of the 50 schedules of `TestRestoresWithDamageAndStrayCopies` then asked for another restore,
because they put back an anchor that is older than the one which the repair saw. It was undone.

**Fix.** The base is gone: a stop covers only its own incarnation, which its random half identifies. A file beside the anchor lists where the anchor's earlier incarnations ended, and a stale disk's recovery
copies that list to the stops. A drill's list has only the drill's incarnations, and an old anchor of the real machine is in the real list. The list is not synced, because its loss can only cause a hold.
The comparison with the group's history, which skipped disks that were known stale in a test boot, is no longer needed and was removed.

**Cost.** One file of up to 8 KiB, written at each start. The fix also made [intact disks of a884166 known stale](upgrade-with-lagging-anchor.md).

**Tests.** `TestAnchorsRevealRollbackToBackupFromARestoreDrill` and `TestAnchorsRevealRollbackToBackupThatAnEarlierReleaseBootedOften` failed before the fix.
`TestOldAnchorsOfRefilledDisksNeedNoRestore` and `TestAnchorListsTheLastValueOfEachEarlierIncarnation` check the list.
