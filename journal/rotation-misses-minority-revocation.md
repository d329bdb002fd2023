# A rotation ends a revocation that it has not seen (open)

**Found** by a tester, a model, with `open/rotation_misses_minority_revocation.py`. Two stopped nodes had the revocation, took the rotation's book, and admitted the key again.

**Cause.** A later generation drops every revocation that its book lacks, so that a rotation can undo a thief's. Each earlier fix made the command see more, and none can make it see a stopped node.

**Tried, and undone.** The book named the nodes that `--reinstate` had named, and a node kept every other revocation. The script passed, but [a superseded key could then stop every client](superseded-key-revokes-after-rotation.md).
The gain was small: a kept revocation could not spread, so the other nodes still admitted the key.

**Why no node can decide.** A node that has missed the rotation gets a book of the old key, and later the rotation's. It sees the same messages whether the operator signed the first before the rotation, or a thief after it.

**Left to try.** Only clocks tell the two apart. The book could carry the rotation's time, and a node could keep what it had received before. A thief who acts before the rotation would still outlast it.

If no node ever had the revocation, the mesh and the backup are exactly those of a history without it, so no fix exists (`TestKnownIssueRotationLosesARevocationThatNoAnsweringNodeHas`).
