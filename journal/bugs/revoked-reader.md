# A revoked identity read from a refilling node

**Found** by a tester, a model. It got records, evidence and the registry log from a node that started with an empty disk.

**Cause.** The caller was checked once, against the log that the node had. The node then caught up in order to answer.

**Fix.** A node that is not serving reads the log from a majority before any read. A serving one got its peers' log with their fence replies. The caller is checked again before and after each call, when a certificate is submitted, and after the lookup of an epoch.

**Administrators.** A restore has no majority to ask, so `AdminService` first skipped that read for them, and a revoked one could use it (`topology/revoked_administrator_at_stale_node.py`).
It now skips it only for a caller whose name the authority's key has signed, in the header `Qcmesh-Key-Holder`. Test: `TestRevokedAdministratorReadsNothingAtAStaleNode`.

**Limit.** Status, address book, connected callers, profiles and a framed lookup still use the local log. A rotation that has neither the key nor a ready majority needs the first two.

**Cost.** A node that is not ready needs a majority of the registry group for a read.

**Test.** `TestRevokedIdentityGetsNoVerdictOrDataFromAnOldDisk`, and `topology/revoked_identity_at_refilling_node.py`.
