# Restore IDs ran ahead of the clock

**Found by** the testers "restore", "leads", which are models (RESTORE-7).

**Symptom.** A later restore took a lower ID. It then sealed nothing, or an abandoned disk outranked the mesh.

**Cause.** The ID was also the floor of the incarnations, so each restore added 73 minutes. It was journaled only at the end.

**Fix.** The floor is a field of its own in the order. The ID is the clock, or one above the highest known ID. The journal has both before the first order, and nodes keep them outside `data/`. A node rejects an order whose ID its log already has, and the command checks the logged ID.

**Limit.** If machines and `admin/` are all rolled back past a restore, only the clock orders it before the next one, and its incarnations may exceed the next floor.

**Cost.** The order has format version 2.

**Tests.** `TestRestoreIDsFollowTheClockAndIncarnationsExceedErasedStarts`, `TestRestoreOrderNeedsANewIDAndRaisesTheIncarnation`.

## An abandoned disk with higher incarnations

`leads/future_restore_id_sets_good_stores_aside.py` failed in 2 of 5 later runs: intact disks were marked stale, and the group held.

**Cause.** The abandoned disk had reports of incarnations above the last restore's. Its answers to a reservation or a witness query named no registry log, so they counted if they arrived before the fork was noticed.

**Fix.** Both answers name the sender's log and that log's last restore of the receiver's group. If the log has forked before the receiver's last restore, the answer is dropped. That equals a lost
message, so it is safe. Comparing the restore IDs of the nodes' state was rejected, because the abandoned disk learns the later ID from its peers and then passes its reports on under it.

**Cost.** About 43 bytes per answer, and `qcmesh-peer/6`. A cold start does not count a witness with an abandoned log until that witness has set its store aside.

**Test.** `TestAbandonedDiskWithHigherIncarnationsMarksNoDiskAsStale`.

If the clock returns too, the abandoned restore has the higher ID; see [rehearsed restores](../bugs/rehearsed-restore-outranks-mesh.md).
