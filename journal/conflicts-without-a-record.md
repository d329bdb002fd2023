# Conflicts without a record left no evidence

**Found by** the testers "documented", "leads" and "core", which are models (ANSWER-2).

**Symptom.** Signers of two digests for a pruned key, or for a sealed key beyond the write quota, still counted. So did a registered signer that was no member of the epoch.

**Cause.** Only a record compares statements, and it has none of these.

**Fix.** Every owner also compares such statements in a bounded cache. A merge carries them with the full key, because compacted epochs share one ID.

The window cannot be closed with bounded storage: any signer can sign unlimited rounds of a sealed epoch, and a prune exists to delete statements. A conflict is still missed if its
first statement was pruned, or if the owners have since restarted or cached over 65,536 others. Holding the certificate instead would stall the bulk re-checks after a restore.
The second statement never counts on its key.

**Cost.** By calculation, 16 to 32 MiB per node once the cache is full. A certificate with a registered signer outside its epoch is checked twice.

**Tests.** `TestConflictOnAKeyWithoutARecordBecomesEvidence`.
