# A rotation undoes a revocation in a group that its backup lacks (open)

**Found** by a tester, a model. Four nodes of group 1 and `client/` had a revocation. With that group down, a backup of `admin/` from before the group rotated the key, and the revoked node became ready.

**Cause.** `planRotation` checks majorities and silent nodes only among the backup's nodes, and adds the discarded book's groups without asking them.

**Not tried.** Fetch the statuses of the added groups that the registry has activated, and apply both checks to them.

**Test.** `open/rotation_undoes_revocation_of_unlisted_group.py`, expected to fail.
