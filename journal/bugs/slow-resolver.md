# A slow name server kept nodes and clients from connecting

**Found by** a tester, a model. With the first of two name servers down, a restarted node was not ready after 60 s.

**Cause.** The resolution, 5 s in that case, counted as an unanswered SYN. Each dial was canceled as stalled after 1 or 2 s, and the next began again.

**Fix.** A dial counts as stalled only once it has a socket.

**Tests.** `TestSlowNameResolutionIsNoStall`, `clients/slow_resolver_blocks_peers.py`, `clients/slow_resolver_blocks_reconnection.py`.
