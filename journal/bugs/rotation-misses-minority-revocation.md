# A rotation ends a revocation that it has not seen

**Found** by a tester, a model, with `open/rotation_misses_minority_revocation.py`. Two stopped nodes had the revocation, took the rotation's book, and admitted the key again.

**Cause.** A later generation drops every revocation that its book lacks, so that a rotation can undo a thief's. Each earlier fix made the command see more, and none can make it see a stopped node.

**Tried, and undone.** The book named the nodes that `--reinstate` had named, and a node kept every other revocation. The script passed, but [a superseded key could then stop every client](superseded-key-revokes-after-rotation.md).
The gain was small: a kept revocation could not spread, so the other nodes still admitted the key.

**Why no node can decide.** A node that has missed the rotation gets a book of the old key, and later the rotation's. It sees the same messages whether the operator signed the first before the rotation, or a thief after it.

**Why the rotation's time does not help.** A node could keep what it had received before that time. But a theft precedes the rotation that answers it. The script's `current/` is a copy of `admin/`
that revokes a node at two nodes before the rotation, and a thief's copy sends the same bytes at the same times. A rule that keeps this revocation therefore keeps a thief's revocation of three healthy nodes,
and [one node's report of it stops every client](superseded-key-revokes-after-rotation.md). Each rotation would leave the thief whatever it had planted at a silent node. This was not built again.

Only the operator knows who signed. The rotation asks about every revocation that an answering node or `client/` has, and `identity revoke` names each node that it has not reached.

If no node ever had the revocation, the mesh and the backup are exactly those of a history without it, so no fix exists (`TestKnownIssueRotationLosesARevocationThatNoAnsweringNodeHas`).

**Later.** [The quorum](../decisions/revocation-quorum.md) ended this for every revocation that has succeeded, and replaced the tests of the known issue.
