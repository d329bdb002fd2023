# Registry entries behind a damaged one returned after a restore (STORE-1)

**Found by** the testers `restore` and `storage`, both models, with `restore/salvaged_entries_return_after_restore.py` and
`storage/abandoned_entries_return_after_restore.py`.

**Symptom.** A plain restart appended 17 abandoned entries, which every node pulled. Their markers made pending evidence stored, and a quarantined
signer counted.

**Cause.** A start replayed whatever was stored at the next index. Placements had the same fault, and saved proofs behind a lost one were overwritten.

**Fix.** An entry is stored with its predecessor's hash. An entry of an earlier release has none, and is replayed only after another such entry. Every
entry writes its placements, even an empty list. The start after a salvage scans the store, and submits the proofs behind a lost proof or a lost entry
again.

**Stores of a884166.** If that release did both the salvage and the restore, its entries have no hash. With its real binary, the first start after the upgrade grew every log from 5 entries to 24.
A start now stops at such an entry if it was written before the restore that precedes it in the log, and erases it (`TestStartOmitsEntriesThatAnEarlierReleasesRestoreAbandoned`).

**Stores of a884166 that have pruned.** Pruning relocates records, so a relocated restore entry looks newer than its true successors. That can happen at every node alike, and
stopping there would roll back the whole mesh's log. With the real binary, the upgrade grew every log from 7 entries to 24 (`restore/upgraded_pruned_store_has_abandoned_entries.py`).
Nothing on the disk separates the two cases, but the other nodes do. A log that has a restore and ends in an entry of that release is now unchecked, so nobody copies it, and its node does not recover,
until W - 1 other nodes have shown a log as long. Peers with known-stale disks count among those, since they may have lost it, unless [the store may have been salvaged](emptied-disks-confirm-abandoned-tail.md). The condition needs no stored state, and ends with the first new entry.

The node waits and names the remedy, instead of setting its store aside: beside two disks whose rollback nobody has noticed, it may have the only copy of acknowledged records.
The cost is that a restored mesh which is stopped for the upgrade before a majority has learned its last entry waits for the operator too.
Tests: `TestAbandonedEntriesOfAnEarlierReleasesPrunedStoreReachNoOtherNode`, `TestRestoredMeshOfAnEarlierReleaseStartsWithALaggingNode`.

**Limit.** W such stores confirm each other (`TestKnownIssueSalvagedMajorityConfirmsAbandonedEntries`). They look like a majority that has chosen those entries while the other nodes were down, and rejecting that would
stop every upgrade with a lagging node.

**Cost.** 33 bytes and one small record per entry, and one more pass over the store after a salvage. Stored values have format 2, which earlier
releases refuse.

**Tests.** `TestEntriesBehindDamageDoNotReturnAfterRestore`, `TestProofsBehindDamagedEntryOutliveRestore`, `TestProofsBehindDamagedProofAreLoaded`,
and damaged disks in the restores of the random schedules.

**An emptied node counted twice.** A tester, a model, emptied one of two such stores, as `status` advises. The other node counted it both as a holder of its log and as a lost disk, and passed its
abandoned entries on. It now counts once (`TestEmptiedHolderOfAbandonedEntriesCountsOnce`, `restore/remedy_confirms_abandoned_tail.py`).
