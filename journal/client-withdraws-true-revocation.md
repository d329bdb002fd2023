# A running client withdraws a true revocation (open)

**Found** by a testing model. Two copies of `admin/` publish books of one version. A client learns a revocation from one node only. That node is installed again with its key and
gets the other book, and the client then counts the revoked node's vote.

**Cause.** Since [a reporter may withdraw its revocation](contradicted-addresses.md), a book that is not older is taken to include the earlier one, which is false for divergent books.

**Why it remains.** The client gets the same two replies as from a liar that corrects itself, and `TestOnlyItsReporterWithdrawsARevocation` requires that withdrawal. No fix was built.
Left to try: send the reporter's incarnation in lookups, or stop withdrawing, which lets one false reply block a client until it restarts.

**Test.** `open/client_withdraws_true_revocation.py`, expected to fail.
