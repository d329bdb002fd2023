# A rotation from a backup undid a node's revocation

**Found by** a tester, a model, with `topology/rotation_from_backup_undoes_revocation.py`.

**Symptom.** A backup of `admin/` from before a revocation reached a higher address book version while no node ran. Its next `authority rotate` made the revoked key an owner again.

**Cause.** Commands read only those books of nodes whose version was at least their own. Each copy counts its own versions, and nodes let a later generation drop revocations.

**Fix.** `admin/divergence.go` compares the contents of the nodes' signed books. A rotation treats one with an unknown revocation or group as a discarded book.
`restore` and topology changes, which also publish the book, fail until then. An earlier generation's book stops counting once most answering nodes have the
rotation, so that one node with a stolen key's book cannot block changes. A rotation while no node answers needs a confirmation.

**Cost.** One `GetAddressBook` call to each node in each topology change and restore; not measured.

**Limit.** If no node with the revocation answers, or the operator copies the book of a confirmed offline rotation into a node's directory, the revocation is still lost.
Closing that needs a book format that lists reinstated nodes, and nodes that keep revocations apart from the book.

**Test.** `TestBackupWithAHigherVersionKeepsRevocationsInARotation`.
