# An old admin directory undid a node's revocation

**Found** by a tester (a model) with `expired_admin_copy_undoes_revocation`. A copy with an expired certificate replaced two nodes, whose address book then spread.

**Cause.** Commands took a node that rejected them for a stopped one, and nodes adopted any higher version.

**Fix.** Changes, rotations included, fail if half of the running nodes reject the command. A node also rejects a book of its authority generation that lowers a minimum key generation, which covers a copy that was used while no node ran.

**Cost.** A copy whose book is rejected must repeat the revocation. Until then, only nodes that were given that book's file trust the key.

**Test.** `TestBookOfAnOldAdminDirectoryUndoesNoRevocation` and `TestRejectedCopyOfTheAdminDirectorySignsNoAddressBook`.
