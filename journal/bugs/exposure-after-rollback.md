# Exposure called a list complete after a rollback

**Found by** a reviewer and a tester (models): `leads/exposure_complete_after_rollback.py`.

**How it showed.** The command warned that the mesh was rolled back, listed 0 of 3 releases, and exited 0 with `incomplete` false.

**Cause.** For a read, the journal's comparison with the log gave only a warning.

**Fix.** The command compares them after its scan, and sets `rolledBack` and `incomplete`.

**Cost.** One more listing of the journal.

**Test.** `TestExposureIsIncompleteAfterARollback`.

## Auditors

An auditor has no journal. The command now keeps the checkpoint of its last run in the client directory, and sets the same fields if the log lacks it and has no later restore.
A directory that is read-only gives a warning. Test: `TestAuditorsExposureIsIncompleteAfterARollbackPastItsLastRun`.

`open/auditor_exposure_after_rollback.py` stays open. Its auditor saw nothing of the lost period, and the nodes have [the state of a plain restart](../decisions/undetectable-rollbacks.md), after which the list is complete.
