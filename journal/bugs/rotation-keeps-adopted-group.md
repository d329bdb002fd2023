# A thief's group outlasts the rotation after a topology change

**Found** by a model, as a limit of [an earlier fix](commands-save-address-book.md). A thief of `admin/` adds or moves nodes. The operator's next topology change or restore
adopts that address book, so `authority rotate --discard-address-book` has nothing left to discard.

**Cause.** `admin/` does not record which parts of its book came from another copy.

**Tried, and undone.** dfd1626 recorded each adopted group, and let the next rotation drop or retire it. A tester, a model, found three new bugs, each worse than this one:

| Result | Script |
|---|---|
| A later `topology add` reused the IDs, and a key that this `admin/` had revoked was valid again. | `topology/dropped_adopted_group_loses_revocation.py` |
| After a rollback of group 0, the rotation dropped a group with records, and `restore` failed. | `topology/rotation_drops_adopted_group_with_records.py` |
| A dropped group whose nodes ran [stopped the mesh](dropped-group-stops-mesh.md). | |

**Rejected.** Undoing adopted moves would send a mesh that was recovered from an old backup, perhaps months ago, to former hosts, possibly with a majority of a group.
A plain refusal would stop the documented restore from such a backup. A question that `--yes` answers would adopt anything in a script.

**Fix.** Nothing is adopted unless `--adopt` names the node. The check is in the one function that saves another copy's book, so it covers merges too.
A revocation needs no name: it admits nothing, and a rotation keeps it anyway. A retirement needs one, because only a rotation that discards it can undo it.

The rotation had the same cause. With `--discard-address-book --yes` it kept the key of a thief's replacement, and of a thief's group with records. It now fails until each
such node is in `--adopt` or `--reinstate`. Revoking the unnamed keys instead would let a script that rotates from an old backup take a group's majority.

**What remains.** A name approves the node's entry at the time of the command, which prints it. A thief who replaces that same node between the error and the rerun is adopted.

**Tests.** `test/keys/adoption_test.go`, `TestListForeignNodes`.
