# Commands for identities and successors reported success for nothing

**Found** by a tester, a model. In `user/revoke_unknown_identity_succeeds.sh`, `identity revoke` of a directory's name printed "Revoked", and the stolen identity kept working.
In `user/renew_omits_nodes_after_admin_recovery.sh`, `identity renew` renewed none of six nodes, and exited 0. `registry successors` exited 0 when it omitted a disabled committee.

**Cause.** Each command warned of the part that it had not done, or listed only the directories that existed. A script sees only the exit status.

**Fix.** A reading of the other `identity`, `ca`, `authority` and `topology` commands found the last three rows.

| Command | Case | Now |
|---|---|---|
| `identity revoke` | A name that `admin/` has not issued | Revokes nothing, and exits 2. `--force` remains for a name from another copy of `admin/`. |
| `identity renew`, `identity request` | `nodes/` lacks a node | Handles the others, names it, and exits 2. |
| `registry successors` | A committee cannot reach its threshold | Writes the others, and exits 1. A sealed committee is the operator's choice, and stays a warning. |
| `identity renew`, `identity request` | `nodes/` has a replaced key of a node | As if it lacked the node. |
| `identity renew`, `identity request` | A named directory has a revoked identity | Exits 2. |
| `topology grow` | `nodes/` lacks a node | Names it, instead of advising to copy a certificate that was not renewed. The growth itself is complete. |

An error was also tried for `identity revoke NODE` while too few of the node's peers answer. It could never end once other owners of that group were revoked too.
Group 0 has stored such a revocation, and gossip completes it without the operator, so it stays a warning.

**Cost.** The manual's earlier daily job joined `successors` and `apply` with `&&`, and so now rolls no committee while one is disabled. Their epochs stay open, and the job fails visibly. The changelog has the step.

**Tests.** Both scripts, `TestRenewalNamesTheNodesThatTheMeshDirectoryLacks`, `TestIdentityRevokeRejectsOpenConnectionsOnEveryNode`
and `TestRestorePrintsASummaryAndTheDailyRollGoesOn` failed before the fix. The last two had asserted the false success.
