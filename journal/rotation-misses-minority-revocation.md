# A rotation ended a revocation that it had not seen

**Found** by a tester, a model, with `topology/rotation_misses_minority_revocation.py`. Two stopped nodes had the revocation, took the rotation's book, and admitted the key again.

**Cause.** A later generation dropped every revocation that its book lacked, so that a rotation could undo a thief's. Each earlier fix made the command see more, and none can make it see a stopped node.

**Fix.** The book says which nodes `--reinstate` has named, and in which generation (`qcmesh/address-book/v4`). A node keeps every other revocation, whether the book comes as a message or as a file.
It also stores a configured book with a new revocation. A book of an earlier format reinstates all nodes, as it did.

This had been rejected because a thief could revoke faster than the operator reinstates. But the first rotation disables the thief's key, so a second one wins.

**Limit.** A kept revocation does not spread: its only proof is a signature of the old key, with which a thief could otherwise stop any node after the rotation. Clients and commands learn it from the nodes that have it.
If no node ever had it, the mesh and the backup are exactly those of a history without it, so no fix exists (`TestKnownIssueRotationLosesARevocationThatNoAnsweringNodeHas`).

**Cost.** A thief's revocation that the rotation did not see needs a second rotation. One to four bytes per node in the book. Earlier versions cannot read it, so the peer protocol is `qcmesh-peer/7`.

**Test.** `TestRotationEndsOnlyTheRevocationsThatItReinstates`.
