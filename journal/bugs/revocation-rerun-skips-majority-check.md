# The rerun of a revocation cost a group its majority without a confirmation

**Found** by a tester, a model, with `topology/revocation_rerun_skips_majority_check.py`. `identity revoke node-8` was interrupted before it reached a node, and two other owners then stopped.
The rerun exited 0 without `--yes`, and the group held all its keys. `topology activate`, which the first error advises, did the same.

**Cause.** Only the run that signed the revocation checked the majority, although every later change of the address book publishes it.

**Fix.** Each such change, and a rotation, checks the groups with revocations that no node has. A command without `--yes` fails, and names `identity revoke`.

**Cost.** The command no longer accepts the revoked node's status, and assumes that it is ready. So it also asks if that node is down, and the group already lacks its majority.

**Tests.** The script failed before the fix.
