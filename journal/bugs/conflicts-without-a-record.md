# Conflicts without a record left no evidence

**Found by** the testers "documented", "leads" and "core", which are models (ANSWER-2).

**Symptom.** Signers of two digests for a pruned key, or for a sealed key beyond the write quota, still counted. So did a registered signer that was no member of the epoch.

**Cause.** Only a record compares statements, and it has none of these.

**Fix.** Every owner also compares such statements in a bounded cache. A merge carries them with the full key, because compacted epochs share one ID.

**Second fix.** A restart emptied the cache. Each owner now saves the statements for pruned keys and of outsiders in a ring of 8,192 certificates before it replies, and reads the ring at its start.

**Later.** [The list of statements](../decisions/statement-list.md) replaced the cache and the ring, and exports got signatures.

**What cannot be fixed.** Evidence is two signatures. A prune exists to delete the first, and nothing but the signer's key can make it again. A hash per key would show that there is a conflict, but not who signed
the other digest, and no verifier could check it. Keeping one record per key is the same as not pruning. Moving the last pruned records into the ring would pass
a test of one key, but cover only 8,192 of the millions of records that a daily prune deletes at a busy group. Submitting the first certificate again does give evidence.
The cache must be bounded too, because any signer can sign unlimited rounds of a sealed epoch. Holding such certificates instead would stall the bulk re-checks after a restore.
The second statement never counts on its key.

**Cost.** By calculation, 16 to 32 MiB per node once the cache is full. A certificate with a registered signer outside its epoch is checked twice.
A new certificate for a pruned key now waits for a commit. A node writes at most 200 such entries a second, and reads up to 8,192 at its start.

**Tests.** `TestConflictOnAKeyWithoutARecordBecomesEvidence`, `TestConflictWithoutARecordBecomesEvidenceAfterAColdStart`, `evidence/conflict_on_pruned_key_across_restart.py`.
