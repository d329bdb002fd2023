# A newer backup beside older images blocked the restore

**Found by** a tester, a model, with `restore/late_newer_backup_blocks_restore.py` and `restore/older_images_block_second_restore.py`.

**Symptom.** Only known-stale disks had the longest registry log, and most of group 0 ran on older images that did not know themselves stale. `restore --all` timed out.

**Cause.** [An earlier fix](rehearsal-extends-real-log.md) let such a log spread only from a group 0 that knew its stale majority, or after the order. `restore` sends the order only once the log has spread.

**Fix.** `restore` [approves the log](restore-continues-rehearsed-log.md) first, whatever group 0 knows about itself. A node whose group has a stale majority now asks for the restore even while a missing log keeps replies from counting.

**Tests.** `TestRestoreSpreadsANewerBackupToOlderImages`, `TestSecondRestoreWithEmptyMachines`, and both scripts.
