# A client could not confirm the size of a shrunken mesh

**Found by** the simulator, at seed 106774 (TEST-4). The tester "core", a model, diagnosed it.

**Symptom.** A mesh with groups of two retired all groups but one. Clients without a configured size never asked for votes.

**Cause.** A size below five needs three verifiers' reports if a client has that many endpoints, and only two nodes remained.

**Fix.** A client now takes the size from one node's certificate; see [the group size](client-group-size.md). Certificates of the first release state none. For those no fix is possible, because two liars
could claim both the size and the retirement, so the error names `identity renew`. The simulator gives such meshes renewed certificates.

**Cost.** None.

**Tests.** `TestCertifiedGroupSizeNeedsNoFurtherEndpoint`.
