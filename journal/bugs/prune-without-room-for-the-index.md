# A prune on a full disk failed at the index

**Found by** a tester, a model, once, with an index of 126 MiB.

**Cause.** A prune ends with a rewrite of the whole index. If that exceeded the [reserve](../decisions/full-disk-reserve.md) and what the prune had freed, it filled the volume and stopped the store, and the next start resumed it. A large ordinary merge could do the same.

**Fix.** The store merges only runs for whose copy the volume has room. Lookups already mask pruned keys, so a prune without that room frees its segments and stays pending, and the next prune or start rewrites the index.
A reserve of the index's size was rejected: a node takes no records until twice its reserve is free, which a small prune would then never reach.

**Cost.** One `statfs` per flush of the index. On a nearly full disk the index has more runs, so a lookup of an old key reads more filters.

**Test.** `TestPruneWithoutRoomForTheIndexFreesSegmentsAndKeepsTheRuns`. The case was not repeated on real processes at that size.
