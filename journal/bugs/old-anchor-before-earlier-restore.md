# Very old anchors of an earlier release force a restore (open)

**Found** by a tester, a model. The anchors returned to a point before a restore by a884166, and every `data/` was intact. This release took all five disks for stale.

**Cause.** A disk covers only the incarnations that its stops or its log show. A restore, refill or prune of an earlier release has removed that trace. The earlier, wider rule let a drilled backup pass, which gave a second digest.

**Why it stays.** Such a disk is ahead of its anchor, has a restore, and has no trace of the anchor's incarnation. So has [a backup that the earlier release restored in a drill](drilled-backup-passes-anchor.md), and the same
holds for its peers. A rule that admits one admits the other, so the group holds.

**Test.** `open/old_anchor_before_earlier_restore.py`, expected to fail.
