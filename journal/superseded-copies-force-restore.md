# Two superseded copies and an empty disk force a restore (open)

**Found** by the simulator, in 1 of 7,500 schedules. It was not tried on real processes.

**Symptom.** In a group of three, two nodes have a superseded copy that still runs, and the third loses its disk. The group holds until a restore, although no record is lost.

**Cause.** A process that hears of a higher incarnation of its node asks its peers whether they have fenced it. If enough have not, it concludes that the group was resumed from memory snapshots,
and marks its disk in the recorded starts as stale. The other superseded copy and the empty node, which has its fences from those copies, both answer that way. Two such marks are a majority.

**Not fixed.** Ignoring the empty node's answer was considered and not built: a resumed node with two emptied peers would then never stop, and its group would wait without asking for a restore.

**Test.** `TestKnownIssueSupersededCopiesAndAnEmptyDiskForceARestore`, an expected failure.

Seed 2081534 at 8540b81 also ends in a request for a restore. It is not traced, so its cause may be another.
