# An unreadable anchor prevented the start

**Found** by two models, which tested the storage and earlier reports. With a bad sector under its anchor, a node retried forever and its group's cold start waited (`storage/unreadable_anchor_blocks_start`).

**Cause.** `EIO` from the read was treated as a disk that may recover.

**Fix.** The node truncates such a file, which frees the block without reading it, and writes the anchor again.

**Cost.** Like a damaged anchor, it cannot reveal a rollback before that start.

**Tests.** `TestUnreadableAnchorIsWrittenAgain`.
