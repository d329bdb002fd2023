# A coordinated hold took 2.7 s

**Found by** a model that reviewed the second release.

**Symptom.** Without a majority, a coordinated client's hold missed the bound of 2 s.

**Cause.** The fallback to direct votes gave the attempt a new deadline.

**Fix.** The attempt keeps its deadline.

**Cost.** A late fallback has less time, so the call may need its retry.

**Tests.** `TestCoordinatedHoldArrivesWithinItsBound`. The simulator checks the bound for every call without retries.
