# An unwritable `client/` blocked a node's revocation

**Found** by a tester, a model, with `topology/revocation_rerun_needs_writable_client.py`, as a regression of ae9bd97. Every run of `identity revoke NODE` exited 2, and no node got the revocation.

**Cause.** The rerun failed on `client/` before it published the address book.

**Fix.** It publishes first, and then reports that error.

**Test.** `TestRerunOfANodesRevocationPublishesItDespiteAnUnwritableClientFile`.
