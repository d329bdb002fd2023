# A repaired record made a real acceptance void

**Found by** a model, in 1 of 5,000 random schedules (seed 701948).

**Symptom.** An endorser lost the accepted record to disk damage and got it back from a peer. It then disputed the mark, and with two owners that had never endorsed it, made it void.

**Cause.** A recovering owner disputes a mark that its disk refused and lacked. That needs a disk which is a prefix of its writes, and the code took any disk that is not known stale for one.
The repair of named records, which was written at the same time, no longer calls a salvaged disk stale. Such a disk can lack a mark and have the later fact that refuses it.

**Fix.** A recovery starts such disputes only if its own process began it, on a store that was not salvaged.

**Cost.** A minority's mark that an owner first copies after a salvage counts as endorsed there.

**Test.** `TestDamagedRecordVoidsNoAcceptance`.
