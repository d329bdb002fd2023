# The rerun of a restore ignored a group that had not answered

**Found** by a model, as a lead from reading the code. Another reproduced it with `restore/rerun_ignores_group_without_boot_ids.py`.

**Symptom.** A restore of group 3 was killed after its seal, while group 2 was down. Group 2 returned and was rolled back, which no node noticed. A plain `restore` finished the interrupted run and exited 0, and a key got a second digest.
Without that run, it fails and asks for `--all`.

**Cause.** [The check of boot IDs](rerun-after-later-rollback.md) took a node that had not answered, at either run, for one that had not restarted.

**Fix.** Such a node counts as restarted. One that answers only the second run is excused if another owner of its group has kept its boot ID, so that a rerun still works after three owners were paused (`restore/restore_rerun_fails.py`).

That also excused owners that were down, which [a later fix](rerun-excuses-restarted-owner.md) ended.

**Cost.** The rerun needs `--group` or `--all` if a majority of another group is down, or a whole group was down for the first run. So it does for an order of an earlier release, unless that order has every group.

**Test.** `TestRestoreResumesNoRunThatAnotherGroupDidNotAnswer` failed before the fix.
