# Commands without an admin directory trusted a revoked node

**Found** by a tester (a model) with `commands_trust_revoked_node`. `evidence list` and `record` exited 0 with the empty answers of a server that had a revoked key.

**Cause.** Only the admin directory's address book supplied revocations.

**Fix.** At its start, such a command joins the revocations of as many nodes as form a majority of a group, or of all that answer, and checks them in each handshake.

**Cost.** One more round of calls. A liar can report false revocations, which make the command fail.

**Test.** `TestAuditorIgnoresARevokedNode`.

**A lone revoked node.** `topology/command_trusts_lone_revoked_node.py` then showed that "all that answer" may be the revoked node alone. A command with an outdated `admin/` asked nobody.
Reads now wait until a majority's count of distinct, unrevoked certificates has answered, with or without `admin/`, and also ask the addresses in the replies. `status` and `evidence watch` must run without a majority, and do not wait.
This costs commands with `admin/` one round of calls. Test: `TestCommandsThatMissedARevocationIgnoreTheRevokedNode`.
