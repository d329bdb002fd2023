# An enrollment undoes a revocation that only a stopped group has

**Found by** a tester, a model. **Open**; no fix was tried. `authority enroll` from a backup exited 0, and a replaced machine became ready with its revoked key.

**Cause.** The command checks the reports of the nodes that answer. Unlike a rotation, it does not require a majority of every group.

**Test.** `open/enrollment_undoes_revocation_of_stopped_group.py` is expected to fail.
