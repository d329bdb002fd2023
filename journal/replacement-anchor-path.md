# A replacement lost its anchorPath

**Found** by a tester (a model) with `replacement_drops_anchor_path`. After five replacements, a rollback of whole machines gave a second digest.

**Cause.** `topology replace` wrote default settings, so the anchor was inside the snapshots again.

**Fix.** The command copies the setting from the node's newest local `config.json`, also from a directory that an interrupted run has renamed. If no local file has the setting but a running node uses it, the command needs a confirmation, and `topology add` warns.

**Cost.** A damaged `config.json` must be repaired or deleted first.

**Test.** `TestReplacementKeepsTheAnchorPath` and `TestReplacementWithoutALocalAnchorPathNeedsConfirmation`.
