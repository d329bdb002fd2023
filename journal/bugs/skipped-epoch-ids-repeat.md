# Two restores skipped to the same epoch ID

**Found by** a tester, a model, with `restore/skipped_ids_repeat_after_erased_restore.py`.

**Symptom.** A rollback erased a restore, and the backup was from after an earlier one. The next restore's epochs got the IDs of [orphans](orphans-set-active-stores-aside.md), and three active stores were set aside.

**Cause.** For 12 days after a restore, the log's count plus 2^20 exceeded the clock term, so the ID depended only on the backup.

**Fix.** The skip also has the seconds since the log's last restore of group 0. A later restore of one backup therefore skips further than an earlier one.

**What remains.** IDs have 32 bits, so they cannot be random. For a disk that starts after the restore, they can still meet if the erased history registered more epochs than seconds passed between the two restores, or by chance: after two erased restores, or with a restore ID ahead of the clock. The check of signatures then sets that store aside, as for any abandoned backup.

**Tests.** `TestTwoRestoresOfOneBackupChooseDistantIDs`. See also [the reported orphans](restore-reuses-ids-of-a-burst.md).
