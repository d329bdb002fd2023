# A further seal or parent during a restart made a minority's mark permanent

**Found by** a tester of marks, which is a model.

**Symptom.** Two lagging owners endorsed a certificate that a seal or a parent refused. Another owner restarted, and the epoch got a further entry meanwhile. The digest stayed listed.

**Cause.** The recovering owner could not tell which seals and parents its disk had had before, so it ignored them all.

**Fix.** During a recovery, the registry retains the earlier sealed rounds of each epoch that changes. Edges are numbered, so the earlier relations follow from a prefix of them.

**Cost.** The search reads at most 4,096 edges per member, once per epoch. A relation beyond those leaves the mark listed, which is the safe side.

**Tests.** `TestFurtherEntryDuringARestartKeepsNoMinorityMark`, `evidence/later_entry_keeps_minority_mark.py`. `TestEntryAfterAnImageVoidsNoAcceptance` fails if a copied seal or parent counts.
