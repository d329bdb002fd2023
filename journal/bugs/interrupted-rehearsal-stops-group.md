# One disk from an interrupted rehearsal stops an intact group

**Found by** a tester (a model).

**Symptom.** A rehearsal's `restore` was killed between its orders and its seal. One real node started on that `data/`, and logged that it was stale.
The intact nodes then reported a memory snapshot, marked their disks stale, and waited for a restore.

**Cause.** A rehearsed restore is recognized only by its entry in the registry log. The order has already raised every incarnation to the clock, so the disk's reports exceed every real start.

**Tried and undone.** 185dc90 dropped a known-stale disk's reply if it showed a step of 512 starts that neither the receiver nor the sender's anchor knew. It passed both scripts and 20,000 schedules.
But after a real rollback that nothing else shows, such a disk is the only witness, and its input is the same. The group would then go on voting, so the change traded a second digest for an outage.

**Tests.** `open/killed_rehearsal_stops_intact_group.py` and `open/killed_rehearsal_stops_witnessed_group.py`, expected to fail.

**Gone** with the stored reports. Test: `TestDiskOfAnInterruptedRehearsalStopsNoOtherNode`.
