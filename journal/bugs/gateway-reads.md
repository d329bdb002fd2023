# A gateway read from a revoked node

**Found** by a tester, a model. A node that was revoked while cut off still answered the gateway's reads 15 s later. Reads also kept a replaced node's address for a minute, and permanently if all nodes moved in that time.

**Cause.** Revocation was checked only in the handshake. The reader learned addresses from the verifier that had answered last, and nothing from the client.

**Fix.** Each response's certificate is checked against what the client and the reader know. The Go client's `Service` has the same check. The reader asks up to three verifiers before its first read and each minute, and takes the client's addresses if they are newer. A gateway that reaches only revoked nodes cannot learn of their revocation.

**Cost.** Two more small reads a minute, and up to 2 s before the first read.

**Test.** `TestGatewayTakesNoReadFromARevokedNode`, `TestReadsFollowTheReplacementOfAllNodes`.
