# Three damaged records forced a restore

**Found by** a tester (a model): `documented/three_damaged_records.py`.

**How it showed.** One bit flipped in a different record on each of three disks. Every record had four good copies, but the group held until a restore sealed its epochs.

**Cause.** A salvage did not know what it had lost, so its whole disk counted as stale.

**Fix.** The salvage compares its result with the old manifest, and names each lost record by its header or by the old index. The replica stores that list, counts as stale
while it has entries, and removes one when any peer sends a record with the same fingerprint. Such a salvage keeps the log's end and all cursors, so a cold start
after it compares no whole log. If no repair comes within 1 s, an ordinary recovery resets the cursors and copies everything.

A repaired node takes a new incarnation. Peers remember which disks were stale in a start, and their different views would otherwise add up to a majority.

Counting stale disks per key was rejected. It trusts the other disks, so each late report of a rollback would have to be checked against every list. A fingerprint needs no trust.

**What remains.** Without a header or an index entry, nothing says which key a range had, and three such ranges may be the only copies of one acceptance. Lost metadata, such as
a fence or a Paxos promise, has no identical copy at a peer. Such a disk is stale as before (`TestKnownIssueUnattributedDamageForcesARestore`).
Its peers also compare its whole log (`TestKnownIssueColdStartAfterASalvageComparesTheWholeLog`): it may mix files or states of two histories that used the same positions,
and a kept cursor would skip records for good.

**Cost.** Two peer messages and one stored value. A salvage keeps the old index's space until it ends, and may read that index once.

**Tests.** `TestDamageListsEveryLostRecord`, `TestDifferentDamagedRecordsOnAllDisksNeedNoRestoreAndNoFullComparison`, `TestRecordThatAMajorityHasLostStillNeedsARestore`,
`TestRecoveryCopiesARecordThatNoRepairBrings`, the random fault `damageDisk`, and three mutants.
