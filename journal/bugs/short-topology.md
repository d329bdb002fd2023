# A recovering node called an empty topology complete

**Found** by a tester, a model. A node with an empty disk and no peer answered `GetTopology` with `epochCount` 0.

**Cause.** The method read the local log without a check.

**Fix.** The majority read of [revoked-reader.md](revoked-reader.md) precedes it, for every role.

**Cost.** Such a node returns `unavailable`.

**Test.** `TestNodeThatIsCutOffWithAnOldDiskListsNoPlacements`.
