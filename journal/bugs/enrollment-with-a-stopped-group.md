# An enrollment undid a revocation that only a stopped group had

**Found by** a tester, a model. `authority enroll` from a backup exited 0, and a replaced machine became ready with its revoked key.

**Cause.** The command checked the reports of the nodes that answered. Unlike a rotation, it did not require a majority of every group.

**Fix.** It does now. An enrollment that the log already has is exempt, because the old key could no longer replace the missing nodes.

**Cost.** No enrollment while an active group lacks a majority.

**Test.** `TestEnrollmentNeedsAMajorityOfEveryGroup`, `topology/enrollment_undoes_revocation_of_stopped_group.py`.
