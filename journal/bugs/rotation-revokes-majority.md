# The documented --reinstate list revoked a healthy majority

**Found** by a tester, a model, with `topology/rotation_revokes_replaced_majority.py`.

**Cause.** The manual said to omit each node of which a key was ever revoked, which includes every replaced one, and the command revoked any number.

**Fix.** The condition is now about the node's newest key in that `admin/`. A rotation fails if its revocations leave a group without a majority.

**Test.** `TestOfflineRotationRevokesNoMajority`.
