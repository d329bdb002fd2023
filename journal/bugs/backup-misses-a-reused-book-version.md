# A backup missed an address book, and its follower gained descriptors

**Found** by a reviewer, which is a model, and while measuring `--follow`.

**The address book.** `backup create` asked only for a higher version. After a rollback of the machines and `admin/`, the mesh reuses versions, so the command reported success without the new revocation.
It now sends the hash of its book, and compares contents. It keeps a book that the mesh has not continued, and names the nodes whose keys are valid again.
Test: `TestBackupSavesANodeRevocationAfterARollbackOfTheAddressBook`.

**Descriptors.** Go's HTTP transport lets a dial outlive its call. The follower asks every owner five times a second, so each call left a handshake open at a paused owner.
With two of six paused it passed 60 descriptors within seconds. With one connection per node, and a close that also ends busy connections, the peak in 40 s was 34.
Test: `TestFollowerKeepsOneHandshakeAtAPausedNodeUntilItIsClosed`.

**A stop check.** `status --safe-to-stop node-1` ignored a host or site of that name. It now needs both to be safe. An error for such a name would have broken released scripts on hosts that are named like nodes.
