# A gateway closed the connections of an HTTP/1.1 burst

**Found** by a tester, a model, before the release. Of 1,500 concurrent calls, 476 got socket errors.

**Cause.** A connection that had not sent its request yet counted toward the new limit of 1,024 idle ones.

**Fix.** Only the limit of 2,048 connections applies. Further ones wait in the kernel's backlog, and replace only a connection that was used and then idle for 0.5 s. A plain limit of 8,192 was tried first: leaks then exhausted 512 MiB.

**Cost.** At the limit a new caller waits: up to 10 s for each 2,048 connections ahead of it that send nothing, and without bound while all are busy.

**Test.** `TestBurstOfConnectionsWaitsAndReplacesOnlyAbandonedOnes`.
