# The anchorPath check took the disk for the machine

**Found** by a tester (a model), with `topology/offline_replacement_skips_anchor_check.py` and `topology/anchor_path_flag_blocks_refill.py`. A replacement that got a backup of `data/` skipped the
[check](replacement-anchor-path.md), and one that had long been active waited for an operator after it lost `data/`. A replacement also skipped the check if an earlier, waiting one had answered the command.

**Cause.** The node took an empty disk as the sign of its first start, and the command took any answer as knowledge of the hosts' settings.

**Fix.** The sign is an empty anchor, which such a node first writes when it becomes active. The command sets `isAnchorPathUnknown` unless a node is ready or has the setting.

**Limit.** A backup that includes `anchor.bin` still skipped the check, until [a later fix](backup-anchor-skips-anchor-path-check.md).

**Tests.** `TestOfflineReplacementWaitsForTheAnchorPathOfItsPeers/backup`, `TestReplacementBesideAWaitingOneWaitsForTheAnchorPath` and `TestOfflineReplacementThatHasBeenActiveIsRefilled` failed before the fix.
