# An offline rotation from a backup dropped an active group

**Found** by a tester, a model, with `topology/offline_rotation_drops_group.py`. No node became ready, and no command could repair the mesh.

**Cause.** Nodes checked nothing in a later generation's book, and adopting it erased the only copies of the group's addresses.

**Fix.** A node rejects such a book from its configuration or a peer if it lacks a group that the registry has activated. A repeated rotation then keeps the group.
A command's own request is exempt: it has read the running mesh, and a thief could otherwise block rotations by activating groups.

The old key at first [stayed valid](rejected-rotation-keeps-old-key.md) until that repetition.

**Test.** `TestOfflineRotationDropsNoActiveGroup`.
