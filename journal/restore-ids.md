# Restore IDs ran ahead of the clock

**Found by** the testers "restore", "leads", which are models (RESTORE-7).

**Symptom.** A later restore took a lower ID. It then sealed nothing, or an abandoned disk outranked the mesh.

**Cause.** The ID was also the floor of the incarnations, so each restore added 73 minutes. It was journaled only at the end.

**Fix.** The floor is a field of its own in the order. The ID is the clock, or one above the highest known ID. The journal has both before the first order, and nodes keep them outside `data/`. A node rejects an order whose ID its log already has, and the command checks the logged ID.

**Limit.** If machines and `admin/` are all rolled back past a restore, only the clock orders it before the next one, and its incarnations may exceed the next floor.

**Cost.** The order has format version 2.

**Tests.** `TestRestoreIDsFollowTheClockAndIncarnationsExceedErasedStarts`, `TestRestoreOrderNeedsANewIDAndRaisesTheIncarnation`.

**Still open.** `leads/future_restore_id_sets_good_stores_aside.py` failed in 2 of 5 later runs. No good store was set aside, but intact disks were marked stale and the group held.
The likely cause, not traced: the abandoned disk has reports from incarnations above those of the last restore.
