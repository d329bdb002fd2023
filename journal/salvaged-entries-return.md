# Registry entries behind a damaged one returned after a restore (STORE-1)

**Found by** the testers `restore` and `storage`, both models, with `restore/salvaged_entries_return_after_restore.py` and
`storage/abandoned_entries_return_after_restore.py`.

**Symptom.** A plain restart appended 17 abandoned entries, which every node pulled. Their markers made pending evidence stored, and a quarantined
signer counted.

**Cause.** A start replayed whatever was stored at the next index. Placements had the same fault, and saved proofs behind a lost one were overwritten.

**Fix.** An entry is stored with its predecessor's hash. An entry of an earlier release has none, and is replayed only after another such entry. Every
entry writes its placements, even an empty list. The start after a salvage scans the store, and submits the proofs behind a lost proof or a lost entry
again.

**Limit.** If an earlier release did both the salvage and the restore, and the node has not restarted since, nothing on its disk separates the
abandoned entries from the current ones. Their positions do not, because pruning moves records.

**Cost.** 33 bytes and one small record per entry, and one more pass over the store after a salvage. Stored values have format 2, which earlier
releases refuse.

**Tests.** `TestEntriesBehindDamageDoNotReturnAfterRestore`, `TestProofsBehindDamagedEntryOutliveRestore`, `TestProofsBehindDamagedProofAreLoaded`,
and damaged disks in the restores of the random schedules.
