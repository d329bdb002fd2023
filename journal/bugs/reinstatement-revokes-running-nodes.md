# Reinstating a thief's revocations revoked the healthy nodes

**Found** by a tester, a model, with `topology/reinstatement_revokes_healthy_nodes.py`.

**Cause.** Without a majority, `--reinstate` lists all valid keys, but the prompt asked only for the nodes that a thief revoked.

**Fix.** A list of only such nodes is refused if it omits a running node, and the error names those. Keeping their keys unasked is unsafe: only the stopped majority may have their revocation. The script now follows the error's advice.

**Cost.** The operator repeats the command with the full list.

**Test.** `TestReinstatementRevokesNoRunningNode`.
