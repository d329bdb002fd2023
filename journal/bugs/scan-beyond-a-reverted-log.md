# A recovery waited forever for a part of a log that a revert had erased

**Found by** the simulator: seed 220151318 with groups of six, one of about 50,000 new schedules.

**Symptom.** An owner answered a fence, and was then silently reverted to a snapshot of the same start. Its peer asked for its log up to the end in that reply.
The owner ignored a scan beyond its durable end, as it must while a write is pending, and an idle log never grew that far. The copy timed out, but each new attempt
needed that owner, and kept the highest end of the same start. No report showed the revert.

**Fix.** Every position that a peer knows of one start was once within that start's log. A scan beyond even the unsynced end therefore proves a revert, and the owner stops and
recovers as known stale. Forgetting that end would also have ended the wait, but would have left the silent owner voting.

**Tests.** `TestScanBeyondTheEndOfTheLogRevealsASilentRevert` and a mutant.
