# The rerun of a node's revocation did not write the client's file

**Found** by a tester, a model, with `topology/killed_revocation_misses_client_file.py`. `identity revoke node-4` was killed after it had written the address book. The rerun exited 0, and `client/revoked-nodes.json` was missing.

**Cause.** For a node that the book already revoked, the command only published the book.

**Fix.** It also writes the client directory.

**Test.** `TestRerunOfANodesRevocationWritesTheClientFile` failed before the fix.
