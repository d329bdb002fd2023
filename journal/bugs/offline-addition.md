# A repeated `topology add` returned nodes that were in use

**Found** by a tester, a model, with `topology/offline_addition_returns_active_nodes.py`.

**Cause.** The rerun of a killed addition asked the registry whether its group had been activated, and assumed no while no node ran.

**Fix.** It then reads the journal, which has every activation and restore that this copy has made or seen.

**Limit.** An activation by another copy, which this one never read, is unknown until a node runs. The rerun then only prints the nodes again, and writes none of their directories.

**Cost.** That rerun reads the whole journal.

**Test.** `TestOfflineAdditionDoesNotReturnActiveNodes`.
