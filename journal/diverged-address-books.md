# Two copies of admin/ change the same nodes

**Found** by a model that tested the comparison of address books, with `topology/outdated_admin_moves_added_group.py` and `topology/merge_undoes_replacement.py`.

**Symptom.** A backup's book moved a group that had records, and its nodes exited. A merge made a stolen machine an owner again.

**Cause.** `Includes` compared only the node count and the revocations, and nodes only the revocations. `Merge` takes the higher key generation as the newer one,
although each copy counted its own. Two copies could even give one node two keys of the same generation, which no comparison can see.

**Fix.** `CheckIncludes` also fails for a node with an equal generation and another address. The first release moved nodes that way, so a book in its format is exempt.
Commands compare all nodes. Nodes compare the added groups, since initial addresses are common to all copies, and also reject a book that lacks a group.
A replacement or revocation for which no majority of a group answers skips versions: to the hours since 2026 if that is more, and then 100. Its key therefore
outranks those that another copy has counted. A wrong clock only loses the order between two copies that have both skipped.

| Rejected option | Reason |
|---|---|
| Refuse changes while no node runs | The procedure after a power loss needs them, and so does a mesh of one node. |
| Seconds as generations | Two replacements in one second tie, and the order would rest on the clock alone. |
| Revoke both keys if each book has replaced a node | The books have no common ancestor to compare, so any merge could stop a healthy owner. |

**Limit.** The other copy's key stays valid if that copy has made about 100 changes since the backup, or if both have skipped versions within the same few hours. The later machine then exits with status 78 or
has an equal generation, and a merge warns about the node.

The simulator moved nodes without a new key in books of the current format, which no release writes, and 13 of 2,000 schedules failed on the new rule. It now gives a moved
node of an added group a new key, with the same random draws.

**Cost.** Versions and key generations are no longer consecutive.

**Tests.** `TestOutdatedCopyDoesNotMoveAnAddedGroup`, `TestOfflineReplacementRevokesTheKeyFromAnotherCopy`, `TestBookOfAnOldAdminDirectoryMovesNoAddedNode`.
