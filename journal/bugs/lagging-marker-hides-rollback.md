# A lagging marker hid a short rollback

**Found** by a tester, a model, with `storage/lagging_marker_hides_rollback.py`. `anchor.bin` was deleted on all five nodes, and `data/` returned to a snapshot from under 100 ms before. A key got a second digest.

**Cause.** The marker was renamed at most once per 100 ms, and nothing renamed it after the last write. The rename was not synced either, so a power loss could undo it.

**Fix.** Each write of the anchor renames the marker and syncs its directory, before the acknowledgements.

**Rejected.** Treating a disk as known stale when only its marker survives costs no time, but misses an anchor that an equally recent copy has overwritten. It also forces a restore of intact disks.
A rename without the sync leaves the window after a power loss.

**Cost.** A third sync in each decision. Five nodes at 333 certificates a second, in three alternating rounds of 4 s on a machine with a load average of up to 65, on ext4 without a journal:

| | p50 ms | p99 ms |
|---|---|---|
| Before | 2.0, 2.3, 4.8 | 4.9, 6.8, 22.8 |
| Rename only | 1.8, 3.4, 6.9 | 3.3, 19.5, 17.2 |
| Rename and sync | 3.2, 5.9, 5.1 | 11.4, 31.6, 13.7 |

With a journal, the sync commits a transaction of the file system. That was not measured.

**Limit.** A marker that cannot be renamed, as in a read-only directory, still lags. The node logs that, and relies on its anchor alone.

**Tests.** `TestWriteReturnsAfterTheMarkerIsDurable` failed before the fix. `TestOlderCopyOfTheDirectoryDoesNotLowerTheAnchor` no longer skips the throttle, and `TestAnchorOutlivesABootedBackupsMarker` renames its marker back instead of delaying it.
