# A gateway's verdicts ignored what its reads had learned

**Found by** a tester, a model. A gateway listed three nodes as revoked, and **accepted certificates on their votes**. A standby gateway followed a move of all nodes for its health checks, and never decided again.

**Cause.** Reads kept addresses and revocations of their own. The client's directory, which verdicts use, was refreshed only by calls. It also dropped a revocation that came with an older address book.

**Fix.** There is one directory, and every source updates it. A Go client that has been used refreshes it each minute, also while idle.

**Tests.** `TestVerdictsUseTheAddressesAndRevocationsOfReads`, `TestIdleClientRefreshesItsDirectory`, `clients/gateway_accepts_from_known_revoked_nodes.py`, `clients/standby_gateway_never_decides.py`.
