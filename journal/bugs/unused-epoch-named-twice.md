# Two restores named the same unused epoch

**Found by** a tester, a model, with `restore/unused_epoch_is_named_twice.py` and `restore/first_release_future_id.py`.

**Symptom.** A backup had a restore ID ahead of the clock, from a fast clock or from a884166's second restore. Machines and `admin/` returned to it twice. Both restores printed one `unusedEpoch`, and a key got a second digest.

**Cause.** The new ID was the known one plus 100 ms, which depends only on the backup.

**Fix.** When the known ID is ahead, the step also has the clock modulo 2^44 ns (4.9 hours). Two restores of one backup then differ by the time between them, modulo that period. Adding the whole clock would use up the IDs in five restores.

**What remains.** An ID above a future one is also a future time, so the numbers are distinct only with high probability once a period has passed: with n epochs of a committee in both histories, they meet with a chance of about n in 1.8 * 10^10.

**Cost.** An ID that is ahead of the clock moves up to 4.9 hours further ahead with each restore.

**Tests.** `TestTwoRestoresOfOneBackupChooseDistantIDs`. `TestJournalBoundsTheRestoreIDAndDetectsDamage` now expects the ID within one period of its former value.

**Regression.** The step can give [a later restore a lower ID](later-restore-gets-lower-id.md).
