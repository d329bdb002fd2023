# A read returned a stamp that only one owner had saved

**Found by** a tester of marks, which is a model.

**Symptom.** One owner with a mark and two without it answered a read. After that owner had failed, the next read named another client and a later time.

**Cause.** An owner without the mark, or with a backlogged disk, saved nothing in the read's second round, but replied and was counted.

**Fix.** Such an owner does not reply. The reader repeats its request, and anti-entropy brings the mark meanwhile. A reader cannot supply the mark itself, because any node could then add marks to any group.

**Cost.** The first read of a mark waits for anti-entropy if no reachable majority has the mark, and may fail with `UNAVAILABLE`. It also fails while most of the group's disks are full. Later reads need no write.

**Tests.** `TestReadCountsNoOwnerThatLacksTheMark`, `evidence/read_stamp_saved_by_one_owner.py`.
