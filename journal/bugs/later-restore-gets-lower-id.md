# A later restore got a lower ID than an erased one

**Found by** a tester, a model, with `restore/later_restore_gets_lower_id.py`. [An earlier fix](unused-epoch-named-twice.md) caused it.

**Symptom.** A restore ID was 15 s ahead of the clock, and the next one was hours ahead. A rollback erased that restore. Its disks then outranked the following one, and intact nodes stopped with a split view.

**Cause.** Above a future ID, the step has the clock modulo 4.9 hours, so that two restores of one backup name different epochs.

**Fix.** For a lead of up to a minute, `restore` waits and then takes the clock. It waits twice the lead, because two runs that both waited for the same ID would otherwise name the same epoch after a reverted clock.

**Cost.** Up to two minutes, once.

**What remains.** A longer lead keeps the step (`restore/erased_future_restore_outranks_later_one.py` shows an erased ID that is two hours ahead, as an expected failure). No formula avoids that: the ID must exceed the known one, and equal the clock once that has passed it.
If it also grew with the clock, all restores before that moment would share one 100 ms range, and so their unused epochs. A shorter period raises the chance of a second digest by the factor by which it narrows this hold. Only waiting does neither.

**Test.** `TestRestoreWaitsForAnIDThatIsJustAheadOfTheClock`.
