# A restore from a slow clock hid lost acceptances

**Found by** a tester, a model, with `restore/restore_with_slow_clock_hides_lost_acceptances.py`.

**Symptom.** `restore` ran with a clock two hours behind the verifiers'. `acceptances` then omitted a lost release of the last ten minutes, and exited 0.

**Cause.** A restore's ID is the command's clock, and reports took it, plus an hour, as the latest time of a lost release. Releases are dated by the nodes' clocks.

**Fix.** The order's file in the journal also has the median of the nodes' clocks, and reports use the later of both times.

The first fix rejected such a clock. `TestSchedulesWithProductionCommands` then failed in 22 schedules, because its nodes' clocks are up to 48 hours ahead, and a restore must work with them.
Taking the ID from the nodes' clocks was not built: wrong clocks could then put it above the ID of a later restore.

**What remains.** An auditor has no journal, and still relies on the ID. That needs the nodes' time in the registry log, and so a new entry format. `restore/slow_clock_hides_lost_acceptances_from_auditor.py` shows it, as an expected failure.

**Cost.** None.

**Test.** The script.
