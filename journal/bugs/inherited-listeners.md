# A closed port stayed in use

**Found** by a model that repeated the tests on a busy machine. `TestSupersededCopyReturnsWithItsDiskOnlyAtTheNodesAddress` failed in 1 of 20 runs with "address already in use".

**Cause.** A child that another goroutine has forked shares every socket until its `exec`, so `Close` did not free the port. The probe for free ports had the same race with every
fork that was not the supervisor's own.

**Fix.** Both shut the socket down first, which ends the listening for all its descriptors. Holding `syscall.ForkLock` during the probe was tried, and still failed in 1 of 20 runs,
probably because Go's first process start clones once without that lock.

**Test.** `TestProbedPortStaysFreeDuringForks`.
