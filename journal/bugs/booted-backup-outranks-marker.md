# A booted backup outranked the surviving marker

**Found** by a model that tested the fixes for anchors, with `storage/booted_backup_overwrites_anchor.py` and `storage/booted_backup_variants.py`.

**Symptom.** A test-booted backup was unpacked over the node directories, or came from the previous release. The group started and accepted a second digest.

**Cause.** Only the highest marker was kept, which was the backup's. A disk of the previous release has no history to compare with an anchor.

**Fix.** A start compares the disk with every marker, and the lower ones stay until the anchor rises. A disk without a list of stops has never written a marker, so one of an earlier incarnation makes it known stale.

**Cost.** An intact disk becomes known stale if a marker from over 256 starts ago is put back, or if its first start with this release is interrupted while its anchor is from an earlier incarnation.

[A later fix](drilled-backup-passes-anchor.md) extends the second rule to anchors without a marker.

**Tests.** `TestMarkersRevealABootedBackup`, `TestMarkerBelowABootedBackupsLastsUntilTheAnchorRises`.
