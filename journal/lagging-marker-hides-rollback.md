# A lagging marker hides a short rollback (open)

**Found** by a tester, a model. `anchor.bin` was deleted on all five nodes, and `data/` returned to a snapshot from under 100 ms before. A key got a second digest.

**Cause.** The marker is renamed at most once per 100 ms, and nothing renames it after the last write.

**Not tried.** A rename with every write would close the window, at the cost of a directory operation per commit. A disk whose anchor is lost while its marker survives could also count as known stale.

**Test.** `open/lagging_marker_hides_rollback.py`, expected to fail.
