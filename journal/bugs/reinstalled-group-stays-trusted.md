# A reinstalled group started as new, and stayed trusted

**Found by** a tester, which is a model, on real processes with default settings and no false statement.

**Symptom.** A second digest was accepted in four ways: two of three groups were installed again and started before the third; all six machines were, and one latest disk then returned;
three of four groups were, and the fourth was resumed; or the initial groups were, beside a running added group. The release before held in the first two.

**Cause.** A first start asked two other groups, took their new disks as proof that it had no history, and never asked again. When the group later pulled a registry log with its own
earlier epochs, nothing told those from epochs that were placed after its start. A new disk also stayed vouched for if it learned of history before it became active.

**Fix.** Each first start has a random ID, and the registry log binds a group to one before it places an open epoch there. [The decision](../decisions/first-start-ids.md) has the rules and their costs.

**Tests.** The four scripts in `test/reproductions/rollbacks/` with `first_start` in their names, and `upgraded_mesh_holds_after_reinstallation.py`, which all failed before. In the simulator, `TestSchedulesWithReinstalledGroups`,
`TestReinstalledOwnersInheritNoIDFromOneReturningDisk`, `TestInterruptedFirstStartEndsWithOneID`, `TestFirstEpochWaitsForEachGroupsID` and the mutants "first start: ...".
In the quorum model, `TestBindingIsSafe` and `TestBindingCounterexamples`.
