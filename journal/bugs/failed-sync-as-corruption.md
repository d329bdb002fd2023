# One failed sync marked an intact disk corrupt

**Found** by a model that tested storage. A thin pool that was briefly full made three nodes salvage, and their group needed a restore.

**Cause.** After a failed writeback, ext4 answers direct reads of the unwritten blocks with EIO. `Open` took that for damage, although
those blocks had only a commit that was never acknowledged.

**Fix.** `Open` reads the active segment and the journals as a salvage does, so an unreadable sector counts like a torn one: it is corruption only if
the manifest, a later batch or a later frame proves that it was durable. If the very last commit was acknowledged and then became unreadable, the store opens as an
older state and the anchor reveals that, as for a flipped bit. The sectors of one read share the 1.1 s of retries.

**Test.** `TestUnreadableSectorsOfAFailedCommitAreATornWrite`, and `storage/failed_sync_marks_disk_corrupt.py`.
