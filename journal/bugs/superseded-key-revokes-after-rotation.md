# A superseded authority key could stop every client

**Found** by a tester, a model, with `topology/old_key_revokes_after_rotation.py`. One node missed a rotation and started cut off. The old key revoked three others there.
After the node had the rotation, a new gateway still held every request, and `status` advised replacing three healthy nodes. With `topology/second_rotation_needs_restart.py`, the reinstatement of a kept revocation also needed an undocumented restart. No release had this.

**Cause.** The fix for [an unseen revocation](rotation-misses-minority-revocation.md) made nodes keep revocations across a rotation. It assumed that the rotation had disabled the thief's key, which is false at a node that missed it.
Clients and commands believe one node's report of a revocation.

**Fix.** That part is undone, with the address book format that it needed. A node drops the revocations of earlier generations.

**Rejected.** Keeping only a minority's revocations: two nodes that missed the rotation can each report a minority. Enforcing them without reporting them: the node then refuses its peers for no visible reason, and blocks every cold start.

**Cost.** The earlier bug is open again. It needs a revocation that reached no majority, the loss of the `admin/` that made it, and a rotation while all its holders are down. This one needed only the theft that a rotation is for, and one absent node.

**Test.** `TestRotationEndsTheRevocationsOfTheSupersededKey`.
