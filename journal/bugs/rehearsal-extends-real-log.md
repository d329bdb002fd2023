# One booted backup put a rehearsal's entries into the real registry

**Found** by a model that tested the fixes for booted backups, with `restore/unforked_rehearsal_disk.py` and `restore/empty_nodes_repeat_rehearsed_restore.py`.

**Symptom.** One node started from a backup on which a rehearsal had run. The real mesh accepted certificates of the rehearsal's test keys, or took its restore and sealed the real epochs.
Empty nodes copied that log and then counted as three senders of its restore, so intact nodes set their stores aside. In a running mesh, the disk's reports forced a restore.

**Cause.** Every node appended entries from any sender whose log extended its own. The earlier fixes acted only on a fork.

**Fix.** A sender says whether its log is unchecked, and `admitSource` takes such entries only for a restore. A node whose unchecked log is longer than every intact peer's
sets its store aside, so it never becomes active with that log. An active node drops the replies of a known-stale disk with a later restore.

**Cost.** One more field in `LogEntries`. A known-stale disk that alone has learned the last chosen entry delays a cold start by 2 s, and is refilled whole; the simulator's rule against setting a good disk aside permits that case.
A node with a rehearsed restore on its disk waits, and blocks its group's cold start, until the operator empties it.


**Limit.** A restore still took such entries, until [it had to approve them](restore-continues-rehearsed-log.md). A rehearsal's disk that neither its anchor nor the first peer's reports show to be stale also counts as checked.

**Regression.** A model that tested this fix found that a second restore deadlocked (`restore/second_restore_with_empty_nodes_hangs.py`). Newly installed nodes dropped the backups' replies
for their later restore, so they never learned that they were stale, and refused the unchecked log. `detectEmptiedDisk` now marks such a disk without joining the reports (`TestSecondRestoreWithEmptyMachines`).
`restore` also [failed on older images](older-images-block-restore.md).

**Tests.** `TestMeshTakesNoRegistryEntryFromABootedBackup`, `TestRehearsedRestoreOnOneDiskStopsNoActiveGroup`.
