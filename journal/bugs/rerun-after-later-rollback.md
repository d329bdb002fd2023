# A plain restore after a later rollback repeated only group 0

**Found by** a model, as a lead from reading the code. Another reproduced it on real processes.

**Symptom.** A restore of group 0 was killed after its seal. Whole machines were then rolled back, which no node noticed. `restore` repeated the interrupted run and exited 0, and group 1 stayed unsealed. Without that run, it fails and asks for `--all`.

**Cause.** The rerun checked only the order's age and its own groups' epochs.

**Fix.** The journal's record of an order has the nodes' boot IDs. A run that names no group continues that order only if no other group has had a majority restart. A first version also counted nodes that had not answered, and refused the rerun of `restore/restore_rerun_fails.py`. The field is optional, so the record keeps its format version.

**Cost.** After a kill and a restart of the mesh, the rerun needs `--group` or `--all`.

**Tests.** `TestRestoreAfterALaterRollbackRepeatsNoInterruptedRun`.
