# A replacement that had used anchorPath was checked again

**Found** by a tester, a model, as a regression of 8aaf568, with `topology/active_replacement_checks_anchor_path_again.py`. A node was replaced while none ran, got an `anchorPath`, and became active. The setting was later removed from all nodes, and the node waited for an operator.

**Cause.** Only a start without `anchorPath` wrote [the file that ends the check](backup-anchor-skips-anchor-path-check.md).

**Fix.** A start with the setting writes it too, before its first write of the anchor. A later removal of the setting is then as unchecked as at any other node.

**Test.** `TestOfflineReplacementThatHasUsedAnAnchorPathIsNotCheckedAgain` did not finish before the fix.
