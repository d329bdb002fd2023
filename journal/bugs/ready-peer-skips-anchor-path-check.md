# A ready minority turned off the anchorPath check

**Found** by a tester, a model, with `topology/ready_peer_skips_anchor_path_check.py`. Three hosts had `anchorPath`, and were replaced with backups of `data/` while the other two ran. Nothing warned or waited, and a later rollback of all machines gave a key a second digest.

**Cause.** `topology replace` set `isAnchorPathUnknown` only if no node was ready.

**Fix.** It warns and sets the field unless a majority of the node's group is ready. If a majority had the setting, a ready one includes a node that has it.

**Limit.** A node that alone had the setting, or with one other that is down, is replaced without the check. On empty disks there is [only the warning](replacement-of-all-nodes-drops-anchor-path.md).

**Test.** `TestReplacementBesideAReadyMinorityWaitsForTheAnchorPathOfItsDisk` failed before the fix.
