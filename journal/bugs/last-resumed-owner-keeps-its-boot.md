# The last owner of a resumed group did not notice its snapshot

**Found by** a model that ran `TestResumedGroupHoldsUntilRestore` on other seeds. It failed in 108 of 132 runs of three seeds each, from seed 4801 on.

**Symptom.** A whole group is resumed from memory snapshots of earlier incarnations. The group held until a restore, as it must, but one process never reported `ErrResumed`.
It kept its boot ID and random state, although it had reused log positions. No wrong verdict was seen.

**Cause.** The first owners to notice mark their starts as stale. Once a majority has, the last owner learns from them that the group has lost its history, and recovers again.
Only an active node compared the witnesses' reports with its own.

**First attempt.** Making that comparison once, before the recovery, still failed on seed 4821: the only witness that had answered lacked the report.

**Fix.** Such a recovery remembers the last report, and stops the process when any later one turns up. A recovering node sends no reports, so a later one is forgotten.

**Test.** The same test, which now runs seeds 1 to 30. It fails without the fix.
