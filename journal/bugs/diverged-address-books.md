# Two copies of admin/ change the same nodes

**Found** by a model that tested the comparison of address books, with `topology/outdated_admin_moves_added_group.py` and `topology/merge_undoes_replacement.py`.

**Symptom.** A backup's book moved a group that had records, and its nodes exited. A merge made a stolen machine an owner again.

**Cause.** `Includes` compared only the node count and the revocations, and nodes only the revocations. `Merge` takes the higher key generation as the newer one,
although each copy counted its own. Two copies could even give one node two keys of the same generation, which no comparison can see.

**Fix.** `CheckIncludes` also fails for a node with an equal generation and another address. The first release moved nodes that way, so a book in its format is exempt.
Commands compare all nodes. Nodes compare the added groups, since initial addresses are common to all copies, and also reject a book that lacks a group.
A replacement first skipped versions; its generation now [comes from the clock](key-generations-from-two-copies.md).

| Rejected option | Reason |
|---|---|
| Refuse changes while no node runs | The procedure after a power loss needs them, and so does a mesh of one node. |
| Revoke both keys if each book has replaced a node | The books have no common ancestor to compare, so any merge could stop a healthy owner. |

The simulator moved nodes without a new key in books of the current format, which no release writes, and 13 of 2,000 schedules failed on the new rule. It now gives a moved
node of an added group a new key, with the same random draws.

**Tests.** `TestOutdatedCopyDoesNotMoveAnAddedGroup`, `TestOfflineReplacementRevokesTheKeyFromAnotherCopy`, `TestBookOfAnOldAdminDirectoryMovesNoAddedNode`.
