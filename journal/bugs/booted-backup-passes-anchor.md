# A booted backup passed the anchors

**Found** by a model that fixed the other bugs of booted backups, with `storage/booted_backup_passes_anchor.py`.

**Symptom.** A backup was test-booted twice in isolation, and later replaced every `data/`. The anchors were intact, but the group started and accepted a second digest.

**Cause.** The anchor was compared by order only. The test boots had put the backup's incarnations above the real ones.

**Fix.** A disk that is ahead of its anchor must have passed through it. It is known stale if its history lacks the anchor's incarnation, or has a cold start from an earlier position of it.
An anchor from before the disk's last restore is exempt. Without that, 2 of 400 schedules asked for a second restore after an old anchor had returned.

**Second fix.** The history has 8 cold starts and 32 incarnations, so a backup that was booted more often, or restored in its test, still passed. Each disk now lists where its own last 256 incarnations
stopped, and must cover its anchor. An incarnation that has left the list is not covered, so more boots do not help. The recovery of a stale disk covers the anchor and the reports that it saw, and no more.

**Cost.** An anchor that is put back after more than 256 starts, without its marker, makes an intact disk known stale. Each start and recovery writes up to 4 KiB more.

**Third fix.** A backup that an earlier release had booted, or that was refilled after its test boots, still passed: see [the drill](drilled-backup-passes-anchor.md).

**Tests.** `TestAnchorsRevealRollbackToBootedBackup`, `TestAnchorsRevealRollbackToOftenBootedBackup`, `TestAnchorsRevealRollbackToBackupThatWasRestoredInItsTest`, `TestOldAnchorsOfIntactDisksNeedNoRestore`.
