# A replacement lost its anchorPath

**Found** by a tester (a model) with `replacement_drops_anchor_path`. After five replacements, a rollback of whole machines gave a second digest.

**Cause.** `topology replace` wrote default settings, so the anchor was inside the snapshots again.

**Fix.** The command copies the setting from the node's newest local `config.json`, also from a directory that an interrupted run has renamed. If no local file has the setting but a running node uses it, the command needs a confirmation, and `topology add` warns.

While no node runs, nothing that the command can read has a setting that is only on the hosts (`topology/replacement_drops_unknown_anchor_path.py`). It cannot refuse, because most meshes
have no such setting and must be repairable then. At first it only named the setting (`TestOfflineChangesNameTheAnchorPath`).

**Second fix.** The command writes `isAnchorPathUnknown`, and the new node makes the check. Peers and witnesses say in their replies whether they have the setting. If one does, the node is not activated, and its status says why.
It still answers its peers, so their cold start ends. A node that has been active [ignores the field](anchor-path-check-reads-the-disk.md).

**Cost.** A damaged `config.json` must be repaired or deleted first. `ReserveReply` and `WitnessReply` have one more byte in `qcmesh-peer/7`.

**Limit.** If all five nodes of a mesh's only group are replaced at once, [only a backup of `data/` remembers the setting](replacement-of-all-nodes-drops-anchor-path.md).

**Tests.** `TestReplacementKeepsTheAnchorPath`, `TestReplacementWithoutALocalAnchorPathNeedsConfirmation` and `TestOfflineReplacementWaitsForTheAnchorPathOfItsPeers`. The script used to pass on the message alone, and now checks the node.
