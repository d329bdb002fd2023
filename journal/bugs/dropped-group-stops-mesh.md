# The running nodes of a dropped group stop the mesh (open)

**Found** by a tester, a model, with `open/dropped_group_stops_mesh.py`. Another copy of `admin/` added a group and ran its nodes without an activation. A rotation dropped that group. After the documented restart, group 0 held with a split view until those nodes stopped.

**Cause.** The rotation removes the group from the address book, but its keys stay valid. A running group that the book lacks is also how a rollback to before an addition shows, so nodes hold.

**Not tried.** The rotation could keep such a group in the book with revoked keys. An inactive group cannot be retired, and it blocks the activation of later ones, so that needs changes to `topology activate` and to the witnesses.

**The same cause** loses the dropped group's revocations, and a later `topology add` reuses its IDs at generation 0. Another tester, a model, showed that with `open/dropped_group_loses_revocation.py`.
