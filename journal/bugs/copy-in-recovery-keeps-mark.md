# A read during a restart made a minority's mark permanent

**Found by** a tester of marks, which is a model.

**Symptom.** A majority accepted one digest, and two lagging owners endorsed another. If the key was read while one owner of that majority restarted, both digests stayed listed.

**Cause.** A recovering owner disputes only on statements that its disk had before. It discarded them all once the recovery had changed the record, and a read's stamp is such a change.

**Fix.** Before a recovery first joins a copy into a record, it retains that record's digests and signers in memory.

**Cost.** About 150 bytes each for up to 131,072 records, until the recovery ends. Beyond that, a mark stays listed, which is the safe side.

**Tests.** `TestEarlierCopyOfARecordKeepsNoMinorityMark`, `evidence/restart_keeps_minority_mark.py`. `evidence/damaged_endorser_keeps_acceptance.py` checks that a real acceptance stays listed.
