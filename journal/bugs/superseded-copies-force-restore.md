# Superseded copies of a majority force a restore (narrowed)

**Found** by the simulator, in 1 of 7,500 schedules, and again in seed 2364479 at 8540b81. It was not tried on real processes.

**Symptom.** Most nodes of a group have a superseded copy that still runs. The group holds until a restore, although no record is lost.

**Cause.** A process that hears of a higher incarnation of its node asks its peers whether they have fenced it. If enough have not, it concludes that the group was rolled back,
and marks its disk in the recorded starts as stale. Other superseded copies, and an empty node that has its fences from them, answer that way. A majority of such marks stops the group.

**Fix.** The process still stops, but marks no start if an active peer has shown it the successor's fence. That peer's `Superseded` message always had the same effect if it arrived first.
Ignoring the answers of empty nodes was considered and not built: a resumed node with two emptied peers would then never stop.

**Still open.** Copies that reach only each other and their witnesses see what a rolled-back group sees, and mark their starts.

**Tests.** `TestSupersededCopiesThatSawTheirFencesMarkNoStart`. `TestKnownIssueSupersededCopiesAndAnEmptyDiskForceARestore` is an expected failure.
