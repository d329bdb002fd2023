# A thief's group outlasts the rotation after a topology change (open)

**Found** by a model, as a limit of [an earlier fix](commands-save-address-book.md). A thief of `admin/` adds or moves nodes. The operator's next topology change or restore
adopts that address book, so `authority rotate --discard-address-book` has nothing left to discard.

**Cause.** `admin/` does not record which parts of its book came from another copy.

**Tried, and undone.** dfd1626 recorded each adopted group, and let the next rotation drop or retire it. A tester, a model, found three new bugs, each worse than this one:

| Result | Script |
|---|---|
| A later `topology add` reused the IDs, and a key that this `admin/` had revoked was valid again. | `topology/dropped_adopted_group_loses_revocation.py` |
| After a rollback of group 0, the rotation dropped a group with records, and `restore` failed. | `topology/rotation_drops_adopted_group_with_records.py` |
| A dropped group whose nodes ran [stopped the mesh](dropped-group-stops-mesh.md). | |

**Rejected.** Refusing the adoption would stop the documented restore from an old `admin/`. Undoing adopted moves would send a mesh that was recovered from
such a backup, perhaps months ago, to former hosts, possibly with a majority of a group.

**Tests.** `TestKnownIssueTopologyChangeAdoptsAThiefsAddressBook` and `TestKnownIssueTopologyChangeAdoptsAThiefsReplacement`.
