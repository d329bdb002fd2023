# An abandoned revocation reaches new identities

**Found** by a tester, a model, with `open/abandoned_revocation_reaches_new_identities.py`.

**Cause.** `identity issue` copies the entries of `client/revoked-nodes.json`, which keeps a revocation that the mesh never took.

**Open.** No fix was attempted, for lack of time. Offline, such an entry looks like a true one that an outdated `admin/` lacks.
