# Two statements without a record gave no evidence after a partition

**Found by** a model that tested the core's verdicts.

**Symptom.** Two owners stored one statement for a pruned key, or of a signer outside the key's epoch, and the other four stored a conflicting one. After the partition no proof arose, and quorums that needed those signers were accepted. A restart of any owner produced the proof.

**Cause.** Anti-entropy copied only records. The lists were joined only in a recovery, and were never compared with a copied record.

**Fix.** Active owners copy one another's lists, and compare them with their records. [The decision](../decisions/statement-anti-entropy.md) has the costs.

**Tests.** `voting/split_unrecorded_conflict_leaves_no_evidence.py`, `statementsync_test.go`, `statements/sequence_test.go` and four mutants. Every simulated schedule now ends only when each conflict in the owners' lists and records is evidence.
