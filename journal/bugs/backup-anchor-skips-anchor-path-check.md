# A backup's anchor skipped the anchorPath check

**Found** by a model, as an untested limit in the manual, with `topology/backup_anchor_skips_anchor_path_check.py`. Three replacements got a backup's `data/` and `anchor.bin`. They became ready without the `anchorPath` of their peers,
so snapshots of their machines included their anchors.

**Cause.** Any value in the anchor counted as proof that the replacement had been active. Neither the disk nor the anchor can show that, because both can come from the replaced machine, and both can be lost.

**Fix.** At its first activation the node writes the empty file `activated-v1-GENERATION` in its directory. The name has the generation of its key, so no backup of an earlier machine has it.

**Cost.** A replacement that became active under a development version, still has `isAnchorPathUnknown` and no `anchorPath`, is checked once more. If another node has the setting, it waits and names the remedy.

**Test.** `TestOfflineReplacementWaitsForTheAnchorPathOfItsPeers/backup_with_its_anchor` failed before the fix.
