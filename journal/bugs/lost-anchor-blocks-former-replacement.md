# A former replacement waited after it lost its anchor

**Found** by a tester, a model, as a regression of 556e6bd, with `topology/lost_anchor_blocks_former_replacement.py`. A node was replaced while none ran, and became active. Later a peer got `anchorPath`, and the node lost its anchor and marker. It waited for an operator.

**Cause.** `isAnchorPathUnknown` stays in `config.json`, and an empty anchor looked like a first start.

**Fix.** [A file of its own](backup-anchor-skips-anchor-path-check.md) records the first activation. It ends only the check of the setting, so every disk is compared with its anchor and reports as before.

**Test.** `TestOfflineReplacementThatHasBeenActiveIsRefilled` now also deletes the anchor, and failed before the fix.
