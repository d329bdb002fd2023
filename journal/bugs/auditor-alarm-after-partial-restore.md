# A restore of group 0 cleared an auditor's alarm for all groups

**Found** by a model that tested `seen-log.json`, with `restore/auditor_partial_restore.py`.

**Symptom.** After a rollback of two groups and `restore --group 0`, an auditor's exposure omitted a release of group 1 and was called complete.

**Cause.** Only the registry group's restore ID was compared.

**Fix.** Each group that the last run saw in use needs a later restore. The administrator's check uses the same function.

**Test.** `TestAuditorsExposureStaysIncompleteUntilEveryGroupIsRestored`.
