# `topology add` returned nodes that already served

**Found** by a tester (a model) with `pending_addition_returns_active_nodes`.

**Cause.** Only `topology activate` in the same admin directory ended an interrupted addition, although a restore activates groups too.

**Fix.** `topology add` asks the registry whether the pending group is active.

**Cost.** The rerun of an interrupted addition needs group 0, unless no node runs.

**Test.** `TestInterruptedAdditionOfActiveNodesIsNotRepeated`.
