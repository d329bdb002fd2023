# A former replacement waits after it loses its anchor (open)

**Found** by a tester, a model, as a regression of 556e6bd. A node was replaced while none ran, and became active. Later a peer got `anchorPath`, and the node lost its anchor and marker. It waited for an operator.

**Cause.** `isAnchorPathUnknown` stays in `config.json`, and an empty anchor looks like a first start. The rule stays, because a replacement with a backup's `data/` would otherwise lose its anchor's protection.

**Test.** `open/lost_anchor_blocks_former_replacement.py`, expected to fail.
