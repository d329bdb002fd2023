# A start truncated intact records

**Found** by a model that tested storage. After a kill and one flipped bit in the last batch of each node, 7 to 10 of about 70 acceptances were on no disk.

**Cause.** `Open` truncated the batch as torn, and only then found the journal's later frames, which made it salvage what was left.

**Fix.** `Open` joins the frames first, and changes no byte unless they continue the intact batches.

**Test.** `TestJournalProvesThatADamagedLastBatchWasDurable`, and `storage/start_truncates_intact_records.py`.
