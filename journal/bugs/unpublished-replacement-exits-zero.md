# An interrupted replacement reported success

**Found** by a tester, a model. After SIGTERM, `topology replace` exited 0 although no node had the new address book. The old key stayed valid.

**Cause.** A book that no node received was always taken for a change on a stopped mesh.

**Fix.** If a node answered before the change and none receives it, the command fails and names `topology activate`. That also covers `topology add`, the revocation of a node, and a partition in place of the signal.

**Test.** `TestReplacementFailsIfNoRunningNodeReceivesIt`, `topology/interrupted_replacement_exits_zero.py`.
