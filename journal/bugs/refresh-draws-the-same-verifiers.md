# A client could ask outdated verifiers again and again

**Found by** the simulator: `TestClientFindsMovedOwnersAlthoughOutdatedNodesAnswerItsLookups` at seed 400050002. It lost nothing.

**Symptom.** All owners of a group had moved, and a retired group still answered with its old address book. A client held that group's calls for over 30 s.

**Cause.** Each refresh after a failure drew one verifier at random, with replacement. Seventeen in a row reached the retired group.

**Fix.** Those refreshes go through a random permutation of the known nodes and the seeds, so one pass reaches each. The scenario failed in 1 of 201 runs with other seeds before, and in none after.

**Test.** `TestRefreshesAfterFailuresAskEveryOtherVerifierInTurn`.
