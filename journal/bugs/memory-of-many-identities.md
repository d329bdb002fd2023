# Many identities took a verifier past 512 MiB

**Found** by reading. A test with 32 identities, 4,096 HTTP/2 connections and stalled calls then measured 696 MiB.

**Cause.** Buffers, connections and unread bodies each had a pool, and their capacities summed to 848 MiB.

**Fix.** The three share a budget of 384 MiB, in which unread bodies count twice. The fair-share rule applies to what the other two leave.
Connections get 256 MiB of it. The peaks of 20 runs were 416 to 446 MiB. With 320 MiB for connections, budgets of 448 and 416 MiB gave peaks of up to 498 and 515 MiB.
Smaller fixed pools were rejected, because they would lower the limits of a verifier that has only one kind of load.

**Cost.** A verifier keeps about 3,270 HTTP/2 connections, down from 4,096. Beside that many, 128 MiB remain for buffers, which is about 3,900 open calls over all identities. Administrators have a budget of their own.

**Tests.** `TestManyIdentitiesStayWithinTheDocumentedMemory`, `TestPoolsShareOneMemoryBudget`.
