# A restore's result omitted a committee that its plan had counted

**Found** by a tester, a model, in a random run of operator commands.

**Symptom.** A lost epoch was its committee's highest, and was pruned. The plan said that the committee needs a new epoch, and the result did not name it.

**Cause.** The replayed prune compacts the epoch in the mesh, and a compacted epoch has no row and no restored groups. The plan's log has no barriers, so it compacts nothing.

**Fix.** The result also counts each open or replayed epoch that is compacted at the end.

**Cost.** None.

**Test.** `TestRestoreReportsACommitteeWhoseHighestLostEpochIsPruned`.
