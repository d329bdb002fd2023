# A revoked node's directory blocked `ca retire`

**Found** by a tester, a model, with `topology/ca_retire_after_node_revocation.py`. After `identity revoke node-2`, `ca retire --force` failed on that node's directory, and advised `identity renew`, which refuses it.

**Cause.** An unreleased fix made `identity renew` skip the directories with revoked keys, but `ca retire` still checked all of them.

**Fix.** Both commands select their directories with one function. It costs nothing.

**Tests.** The script failed before the fix.
