# One disk from an interrupted rehearsal stopped an intact group

**Found by** a tester (a model), with `restore/killed_rehearsal_stops_intact_group.py`. `restore/killed_rehearsal_stops_witnessed_group.py` shows it through a witness.

**Symptom.** A rehearsal's `restore` was killed between its orders and its seal. One real node started on that `data/`, and logged that it was stale.
The intact nodes then reported a memory snapshot, marked their disks stale, and waited for a restore.

**Cause.** A rehearsed restore was recognized only by its entry in the registry log. The order had already raised every incarnation to the clock, so the disk's reports exceeded every real start.

**Fix.** Only a restore's order raises an incarnation by half of `MinRestoreIDStep`, or 512 starts. A known-stale disk's reply counts as lost if it has a report or a fence of the
receiver's group that is so far above all that the receiver knows, and above the sender's anchor. Such a report of another group is not copied from that disk, and the disk discards it
when it becomes active, unless an intact peer has it. A node with its own restore order counts and keeps everything. Replies now carry the anchor's incarnation, in `qcmesh-peer/7`.

**Why a real order still counts.**

- The reply is dropped, not filtered. A cold start needs every owner's reply, so the disk still blocks it, and a dropped witness is not among the answers.
- A disk that is not known stale counts as before. So does one whose machine was active under the order: its anchor shows that, and no rehearsal's `data/` raises an anchor.
  A first attempt without the anchor let four resumed snapshots go on voting beside such a disk.
- A real fence was first reserved at a recovery quorum, and a real report went to a majority of the witnesses. An intact member of each peer set therefore knows the step.

**Limits.** The disk must be known stale. If the rest of a group runs after a rollback that nothing else shows, a known-stale witness, or an owner whose anchor lacks the order, no longer stops it:
that input is the same as the rehearsal's. By the code, a witness that has a real restore order of its own group keeps a rehearsal's reports of another group; this was not tested.

**Tests.** `TestInterruptedRehearsalMarksNoIntactDiskStale`, `TestInterruptedRehearsalOfAnotherGroupMarksNoDiskStale` and `TestInterruptedRestoreOnAStaleDiskStopsARolledBackGroup` in the simulator, four mutants, and the scripts.

**Cost.** If its own group was restored in the rehearsal, the node on that disk, and a cold start of that group, wait until it is emptied.
