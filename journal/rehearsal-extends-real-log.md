# One booted backup put a rehearsal's entries into the real registry

**Found** by a model that tested the fixes for booted backups, with `restore/unforked_rehearsal_disk.py` and `restore/empty_nodes_repeat_rehearsed_restore.py`.

**Symptom.** One node started from a backup on which a rehearsal had run. The real mesh accepted certificates of the rehearsal's test keys, or took its restore and sealed the real epochs.
Empty nodes copied that log and then counted as three senders of its restore, so intact nodes set their stores aside. In a running mesh, the disk's reports forced a restore.

**Cause.** Every node appended entries from any sender whose log extended its own. The earlier fixes acted only on a fork.

**Fix.** A sender says whether its log is unchecked, and `admitSource` takes such entries only for a restore. A node whose unchecked log is longer than every intact peer's
sets its store aside, so it never becomes active with that log. An active node drops the replies of a known-stale disk with a later restore.

**Cost.** One more field in `LogEntries`. A known-stale disk that alone has learned the last chosen entry delays a cold start by 2 s, and is refilled whole; the simulator's rule against setting a good disk aside permits that case.
A node with a rehearsed restore on its disk waits, and blocks its group's cold start, until the operator empties it.
If group 0 does not know itself stale and only known-stale disks have the longest log, `restore` fails and names the sizes, until those disks are emptied.

**Limit.** With a stale majority, the longest log must be continued, or stored evidence would be lost. A rehearsal's log that extends the real one looks like the latest surviving disk
(`TestKnownIssueRestoreContinuesARehearsalsLog`, an expected failure). Telling them apart by the anchors was not attempted. A rehearsal's disk that neither its anchor nor the first peer's reports show to be stale also counts as checked.

**Regression.** A model that tested this fix found that a second restore deadlocked (`restore/second_restore_with_empty_nodes_hangs.py`). Newly installed nodes dropped the backups' replies
for their later restore, so they never learned that they were stale, and refused the unchecked log. `detectEmptiedDisk` now marks such a disk without joining the reports (`TestSecondRestoreWithEmptyMachines`).
`restore` still fails if most of group 0 has older images that do not know themselves stale (`open/older_images_block_second_restore.py`, `open/late_newer_backup_blocks_restore.py`).
To the nodes, those look like intact disks beside a rehearsal's. A fix needs an order from the operator before `restore` waits for the log, and was not attempted.

**Tests.** `TestMeshTakesNoRegistryEntryFromABootedBackup`, `TestRehearsedRestoreOnOneDiskStopsNoActiveGroup`.
