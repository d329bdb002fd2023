# One unreadable sector caused endless salvages

**Found** by two models, on ext4, XFS and btrfs: up to 56 salvages in four minutes, each of which made the disk stale.

**Cause.** The salvage found the hole with direct reads, but later reads passed the page cache, where a bad sector fails its whole folio. Intact records
beside the hole were thus reported as corrupt.

**Fix.** A cached read that fails with a media error is repeated without the cache, and only that result counts. No record overlaps a hole, so the sector is not used again.
Copying the segment was rejected: it needs free space, and a salvage changes no byte of a segment.

**Test.** `TestRecordsBesideAnUnreadableSectorStayReadable`, `storage/unreadable_sector_salvage_loop.py` and `reports/bad_sector_salvage_loop.py`.
