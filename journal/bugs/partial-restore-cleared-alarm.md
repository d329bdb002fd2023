# A restore of one group cleared the rollback alarm

**Found by** the tester "restore", a model (RESTORE-5). Another model found the instance in `authority rotate`.

**Symptom.** After a rollback of all machines and a restore of group 1, group 0 accepted a second digest. `authority rotate` wrote to the rolled-back log.

**Cause.** Any new restore counted as `restore --all`, and a rotation skipped the check.

**Fix.** A confirmation records the log's highest restore ID. Its loss is excused only once every group has a higher one. A restore of some groups, an enrollment and a rotation make the same check first.

**Cost.** If no answering node has the last stored update, a loss in group 0 alone needs `--all`.

**Tests.** `TestOnlyARestoreOfEveryGroupEndsTheRollbackAlarm`.
