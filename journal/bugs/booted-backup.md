# A booted backup of one node marked four intact disks as stale

**Found** by a model that tested late reports. A backup was booted in isolation, the real group restarted twice, and one node started from that backup. The group held until a restore (`recovery/tested_backup_forces_restore`). No release had this bug.

**Cause.** Every report counted against the recorded cold starts, whoever brought it. The isolated boot's incarnations looked like a lost period. Its own cold start was joined too, which the real reports could refute.

**Fix.** From a recovering peer or a known-stale witness, only reports and cold starts with known incarnations count. A node whose peers lack its disk's last incarnation takes their history instead of its own.
Ignoring such senders altogether was rejected: a later position of a known incarnation does prove a rollback.

**Cost.** The history is now written with each changed report, at most four times a second. A stale witness's reports of unknown incarnations count only after its recovery.
In a mesh of one group whose machines were all rolled back, one returning disk from later incarnations reveals only what it knows of the shared ones, because it equals a booted backup.

**Tests.** `TestBootedBackupOfOneNodeNeedsNoRestore`, `TestForkedDiskWithoutRestoreHoldsAlone`, `TestForkedDiskRevealsTheRollbackOfItsGroup`.

**Open.** A backup with higher incarnations than the running ones has the evidence by which a group that was resumed from memory snapshots stops, so it still stops the group
(`TestKnownIssueBackupWithMoreBootsForcesARestore`, an expected failure).
