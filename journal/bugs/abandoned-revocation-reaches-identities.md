# An abandoned revocation reached new identities

**Found** by a tester, a model, with `topology/abandoned_revocation_reaches_new_identities.py`.

**Cause.** `identity issue` copies the entries of `client/revoked-nodes.json`, which kept a revocation that the mesh never took.

**Fix.** `topology activate`, which follows every offline change, removes the entries that neither the book nor a node has, if all nodes answer. Until then such an entry looks like a true one
that an outdated `admin/` lacks, and stays. Other changes now also keep the entries that nodes report.

**Cost.** None.

**Test.** `TestActivationDropsAnAbandonedRevocationOnceAllNodesAnswer`.
