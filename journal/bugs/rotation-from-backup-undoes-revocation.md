# A rotation from a backup undid a node's revocation

**Found by** a tester, a model, with `topology/rotation_from_backup_undoes_revocation.py`.

**Symptom.** A backup of `admin/` from before a revocation reached a higher address book version while no node ran. Its next `authority rotate` made the revoked key an owner again.

**Cause.** Commands read only those books of nodes whose version was at least their own. Each copy counts its own versions, and nodes let a later generation drop revocations.

**Fix.** `admin/divergence.go` compares the contents of the nodes' signed books. A rotation treats one with an unknown revocation or group as a discarded book.
`restore` and topology changes, which also publish the book, fail until then. An earlier generation's book stops counting once most answering nodes have the
rotation, so that one node with a stolen key's book cannot block changes.

**Cost.** One `GetAddressBook` call to each node in each topology change and restore; not measured.

**Without running nodes.** The confirmation was not enough: the book of such a rotation, copied to the nodes, undid the revocation (`topology/offline_rotation_undoes_revocation.py`).
A rotation now needs answers from a majority of a group. Otherwise it changes nothing or, with `--reinstate`, revokes every node that neither answers nor is named.
A rule in the nodes was rejected: if they kept revocations across a rotation, a thief could sign new ones faster than the operator reinstates them. Test: `TestOfflineRotationKeepsOnlyReinstatedKeys`.

Later finds changed [which nodes must answer](rotation-with-unaware-majority.md) and [what `--reinstate` may omit](rotation-revokes-majority.md).

**Test.** `TestBackupWithAHigherVersionKeepsRevocationsInARotation`.
