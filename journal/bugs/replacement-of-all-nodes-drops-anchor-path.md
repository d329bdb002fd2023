# The replacement of all nodes drops anchorPath (partly open)

**Found** by a model, as an untested limit in the manual. All five nodes had `anchorPath` only on their hosts, and were replaced while none ran. A later rollback of the new machines gave a key a second digest.

**Cause.** A replacement asks its peers and witnesses about the setting, and they were all replacements.

**Fix, for replacements with a backup of `data/`.** Each store records whether its last start had the setting, and a replacement waits if so. The record has its own version, and a node that never had the setting writes none.

**Still open, for empty disks.** `admin/` and the new machines are then the same as those of a mesh that never used the setting, so any rule treats both alike. Holding would stop the documented recovery of every mesh
with default settings. The later rollback is then [one that no node can notice](../decisions/undetectable-rollbacks.md). The command warns, and copies the setting if the directories beside `admin/` have it.

**Not built.** Commands could note in `admin/` that a node has reported the setting. That would help only if such a command ran after the setting was added, and if that copy of `admin/` survived.

**Tests.** `TestReplacementsOfAllNodesWaitForTheAnchorPathOfTheirDisks` failed before the fix. `open/replacement_of_all_nodes_drops_anchor_path.py` is expected to fail.
