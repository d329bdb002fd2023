# Exposure called a list complete after a rollback

**Found by** a reviewer and a tester (models): `leads/exposure_complete_after_rollback.py`.

**How it showed.** The command warned that the mesh was rolled back, listed 0 of 3 releases, and exited 0 with `incomplete` false.

**Cause.** For a read, the journal's comparison with the log gave only a warning.

**Fix.** The command compares them after its scan, and sets `rolledBack` and `incomplete`. An auditor has no journal, and cannot detect such a rollback.

**Cost.** One more listing of the journal.

**Test.** `TestExposureIsIncompleteAfterARollback`.
