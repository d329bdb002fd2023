# Two simulated schedules exceeded the simulator's own bounds

Both failed at 241d3fd, and pass there with these changes. The product held as designed in both.

**Seed 95009994, groups of five.** A group waited for `resume` with three faulty owners, two of them duplicated. The generator allows two.
A crash discards a superseded copy, which does not count as stale. It kept the disk of any process that had ever been resumed from a snapshot, so that copy started again as a third fault.
It now keeps such a disk only if no other has replaced it (`TestCrashDiscardsASupersededCopyThatWasOnceResumed`).

A wrong guess: that the simulated operator should stop the duplicates. That would have hidden a schedule outside the fault model.

**Seed 96144981, groups of six.** A node returned to a backup from its first start, which it trusted. A late report marked that disk stale, and a site died during its second recovery.
Three trusted owners and a stale one must hold. The 5 s bound applies only if every running disk is intact, and the simulator had counted this one as intact since its first recovery.
The bound is now skipped, for that group alone, if the last recovery trusted an old disk and the node knows that. A disk that is wrongly marked still fails it
(`TestDiskThatALateReportHasMarkedHoldsItsGroupBesideADeadSite`).

Not marking a disk that has refilled from an active majority was rejected. After a rollback of a whole group under false declarations, the late joiners' reports may be the ones that reveal it.
