# A rotation undid a revocation in a group that its backup lacked

**Found** by a tester, a model, with `topology/rotation_undoes_revocation_of_unlisted_group.py`. Four nodes of group 1 and `client/` had a revocation.
With that group down, a backup of `admin/` from before the group rotated the key, and the revoked node became ready.

**Cause.** `planRotation` looked for silent nodes only among the backup's, and added the discarded book's groups without asking them.

**Fix.** It asks their nodes too, also those of an inactive group. The revocations that they report, and those of `client/` while one is silent, stay unless `--reinstate` names the node.
If such a group may have records and has no majority, the rotation needs a confirmation. The added nodes may be a thief's, so their replies cannot discard those of the backup's nodes, and their errors and books are ignored.

**Tried, and undone.** 8e44f3d also required `--reinstate` to name the keys of such a group, and revoked the others. But naming a node also undoes its revocation.
Four testers, all models, broke four versions in turn. Their scripts are in `topology/`, and pass without that requirement:

| Result | Script |
|---|---|
| A running added group was revoked, and its replacement lost the records. | `rotation_revokes_healthy_added_group.py` |
| The only list that succeeded made revoked or replaced keys valid. | `rotation_forces_reinstatement_of_revoked_key.py`, `rotation_reinstates_replaced_added_majority.py` |
| Running replacements were revoked. | `rotation_with_silent_added_group_revokes_own_nodes.py`, `rotation_revokes_running_added_replacements.py` |
| Once a name only confirmed a replaced node's newest key, a thief's replacement could not be undone, and the list's meaning depended on one status call. | `rotation_keeps_thiefs_replacements.py`, `rotation_list_reinstates_after_majority_returns.py` |

A sound version needs separate flags for confirming a key and for undoing a revocation. That was not built.

**Open.** After the confirmation, a revocation that only the stopped group has, and `client/` lacks, is undone (`open/rotation_ignores_omitted_own_node.py`, `open/rotation_skips_replaced_added_node.py`).

**Cost.** One status call to each added node.

**Tests.** `TestRotationAsksAGroupThatItsBackupLacks`, `TestRotationKeepsAClientRevocationThatASilentInactiveGroupMayHave` and others in `test/keys/rotation_groups_test.go`.

**Later.** [The quorum](../decisions/revocation-quorum.md) ended this for every revocation that has succeeded, and replaced the tests of the known issue.
