# A refill lost the saved statements without a record

**Found by** a tester of the core, which is a model.

**Symptom.** A certificate arrived for a pruned key, or with signers outside the epoch. The owners' disks were then replaced one at a time. A conflicting certificate left no evidence, and the signers still counted.

**Cause.** Those statements are in a ring in each owner's store, and recovery and anti-entropy copy only records.

**Fix.** An active owner sends its ring, oldest first, to each new incarnation of a peer, and to all peers after its own start. It uses the messages that move statements between groups, so no format changes.
The receiver compares and saves them. They overwrite entries only for a minute after it has recovered on a stale disk or with an empty ring, because an owner that was down for long would otherwise replace its peers' latest statements with old ones.

**Later.** Readiness did not wait for that copy, so fast refills still lost statements. A recovery now [copies them](../decisions/statement-list.md) (`TestRefillsCannotOutrunTheCopyOfStatements`).
Closing that needs the ring in the fence's reply, which changes the peer protocol and lengthens each recovery. That was not attempted.

**Cost.** After a restart, each pair of the restarted owner and a peer exchanges up to 8,192 certificates in both directions, which are read on the event loop, at most 64 at a time.
A statement that has left the receiver's cache is added and saved again while its ring has room, which evicts others earlier.

**Tests.** `TestStatementsWithoutARecordOutliveTheRefillOfEveryOwner`, `TestCopiedStatementsOverwriteNoEntryOfAnIntactDisk`, `evidence/refill_loses_unrecorded_statement.py`.
