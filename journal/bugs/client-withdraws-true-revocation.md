# A running client withdrew a true revocation

**Found** by a testing model. Two copies of `admin/` publish books of one version. A client learns a revocation from one node only. That node is installed again with its key and
gets the other book, and the client then counts the revoked node's vote.

**Cause.** Since [a reporter may withdraw its revocation](contradicted-addresses.md), a book that is not older was taken to include the earlier one, which is false for divergent books.

**Fix.** A withdrawal counts only on the connection that brought the revocation, and a node never lowers a generation that it has sent on a connection, even after a recovery
in place. So only a liar withdraws. A replacement no longer does.

**Cost.** A false revocation lasts until the client restarts once its connection has closed. `TestDamagedRepliesNeverStopAClient` passed seeds 1 to 400.

**Test.** `TestOnlyItsReporterWithdrawsARevocation`, whose case of a new key now expects the revocation to stay, and `clients/client_withdraws_true_revocation.py`.
