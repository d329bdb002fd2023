# Commands without an admin directory trusted a revoked node

**Found** by a tester (a model) with `commands_trust_revoked_node`. `evidence list` and `record` exited 0 with the empty answers of a server that had a revoked key.

**Cause.** Only the admin directory's address book supplied revocations.

**Fix.** At its start, such a command joins the revocations of as many nodes as form a majority of a group, or of all that answer, and checks them in each handshake.

**Cost.** One more round of calls. A liar can report false revocations, which make the command fail.

**Test.** `TestAuditorIgnoresARevokedNode`.
