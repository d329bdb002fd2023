# Statements were lost on their way to a key's new group

**Found by** a tester, a model. After 4,000 certificates of compacted epochs, 12 of 24 later conflicts left no evidence.

**Causes.** `topology retire` did not wait for the transfer in `coordinator/transfer.go`. And a receiver confirmed statements that its save rate kept only in memory, so its restart lost them.

**Fix.** A receiver saves transferred statements at any rate, and does not answer while its disk is full or backlogged. The sender's cache bounds these writes, and they take no tokens from clients' statements.
A node's status has `hasPendingTransfer`. `topology retire` first waits until the remaining nodes have the whole log, so that none sends statements back, and then until each owner that can serve has that log and no transfer.

**What remains.** The documented bounds: the new group saves its last 8,192 certificates. A group can still be retired while it is stopped, because its machines may be lost for good.

**Cost.** `topology retire` fails at its timeout while a receiving group has no majority. A move writes up to one cache, 131,072 statements, in a burst.

**Tests.** `TestTransferredStatementsOutliveARestartOfTheirNewGroup`, `TestRetireWaitsForTheTransferOfStatements`, and `evidence/moved_statements.py`, also with `MODE=restart`.
