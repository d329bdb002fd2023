# A booted backup passed the anchors

**Found** by a model that fixed the other bugs of booted backups, with `storage/booted_backup_passes_anchor.py`.

**Symptom.** A backup was test-booted twice in isolation, and later replaced every `data/`. The anchors were intact, but the group started and accepted a second digest.

**Cause.** The anchor was compared by order only. The test boots had put the backup's incarnations above the real ones.

**Fix.** A disk that is ahead of its anchor must have passed through it. It is known stale if its history lacks the anchor's incarnation, or has a cold start from an earlier position of it.
An anchor from before the disk's last restore is exempt. Without that, 2 of 400 schedules asked for a second restore after an old anchor had returned.

**Limit.** The history has 8 cold starts and 32 incarnations, so a backup that was booted more often, or restored in its test, can still pass.

**Test.** `TestAnchorsRevealRollbackToBootedBackup`.
