# A rotation undid a revocation in a group that its backup lacked

**Found** by a tester, a model, with `topology/rotation_undoes_revocation_of_unlisted_group.py`. Four nodes of group 1 and `client/` had a revocation.
With that group down, a backup of `admin/` from before the group rotated the key, and the revoked node became ready.

**Cause.** `planRotation` checked majorities and silent nodes only among the backup's nodes, and added the discarded book's groups without asking them.

**Fix.** It first decides which groups stay, and asks their nodes too. A group that may have records needs a majority, like one of the backup's.
The revocations that those nodes report, and those of `client/` while one is silent, stay unless `--reinstate` names the node.

The added nodes may be a thief's. Their replies cannot discard those of the backup's nodes, their errors and books are ignored, and a group that is inactive or has no records
needs no majority. For any other, `--reinstate` lets the rotation proceed. It never revokes a majority of such a group, which may be healthy and unknown to the operator's list.

**Corrected.** A second tester, a model, found three faults in the first version:

| Fault | Correction | Test and script in `topology/` |
|---|---|---|
| With group 0's majority and the key lost, a `--reinstate` of its survivors revoked a running added group, whose replacement lost the records. | An added group with a running majority needs no `--reinstate`. The check of the other added groups precedes every question. | `TestRotationRevokesNoRunningGroupThatItsBackupLacks`, `rotation_revokes_healthy_added_group.py` |
| With an added group's majority revoked, the only list that succeeded reinstated those keys. | An added node that is already revoked need not be named. | `TestRotationKeepsTheRevokedMajorityOfAGroupThatItsBackupLacks`, `rotation_forces_reinstatement_of_revoked_key.py` |
| A silent inactive group did not count, so a revocation of `client/` was undone. | Its nodes are asked too. | `TestRotationKeepsAClientRevocationThatASilentInactiveGroupMayHave`, `rotation_ignores_silent_inactive_group.py` |

A third, also a model, found two more (`TestSilentAddedGroupNeedsAConfirmationOfOnlyItsOwnKeys`). A silent added group demanded a list of the backup's own nodes too, so a replaced one was either reinstated or revoked
(`rotation_with_silent_added_group_revokes_own_nodes.py`); the list now covers only that group. The second correction had exempted replaced nodes too, whose newest key may be revoked (`rotation_skips_replaced_added_node.py`).

A fourth found that no list then kept a replaced node of that group running with its old key revoked (`rotation_revokes_running_added_replacements.py`, `rotation_reinstates_replaced_added_majority.py`).
Naming such a node now confirms only its newest key (`TestNamingAReplacedNodeOfASilentAddedGroupKeepsItsOldKeyRevoked`). The first script follows the manual's list, and changed with it.

**Open.** An own node that the list omits stays valid if only an added group is silent (`open/rotation_ignores_omitted_own_node.py`). Revoking it was the third tester's first find.

**Limit.** A revocation that `client/` lacks, and that only a stopped added group has, unless that group has records and the node is its own, is [still undone](rotation-misses-minority-revocation.md).

**Cost.** One status call to each added node. With such a group down, the rotation needs `--reinstate`.

**Test.** `TestRotationNeedsAMajorityOfAGroupThatItsBackupLacks`.
