# A replacement lost its anchorPath

**Found** by a tester (a model) with `replacement_drops_anchor_path`. After five replacements, a rollback of whole machines gave a second digest.

**Cause.** `topology replace` wrote default settings, so the anchor was inside the snapshots again.

**Fix.** The command copies the setting from the node's newest local `config.json`, also from a directory that an interrupted run has renamed. If no local file has the setting but a running node uses it, the command needs a confirmation, and `topology add` warns.

While no node runs, nothing that the command can read has a setting that is only on the hosts (`topology/replacement_drops_unknown_anchor_path.py`). It cannot refuse, because most meshes
have no such setting and must be repairable then. Both commands name the setting instead (`TestOfflineChangesNameTheAnchorPath`).
`TestKnownIssueOfflineReplacementLacksTheHostsAnchorPath` is the expected failure.

**Cost.** A damaged `config.json` must be repaired or deleted first.

**Test.** `TestReplacementKeepsTheAnchorPath` and `TestReplacementWithoutALocalAnchorPathNeedsConfirmation`.
