# A thief's group outlasted the rotation after a topology change

**Found** by a model, as a limit of [an earlier fix](commands-save-address-book.md). A thief of `admin/` added nodes. The operator's next topology change or restore
adopted that address book, so `authority rotate --discard-address-book` had nothing left to discard.

**Cause.** `admin/` did not record which parts of its book came from another copy.

**Fix.** An adoption or a merge first writes `admin/group-N.adopted` for each new group. The next rotation with `--discard-address-book` treats those groups as a discarded book's:
it drops an inactive one, retires one without records, and names any other. It asks first, because the operator's second copy looks like a thief.
An inactive group before one of the copy's own cannot be dropped without renumbering, so its keys are revoked.

**Rejected.** Refusing the adoption would stop the documented restore from an old `admin/`. Undoing adopted moves would send a mesh that was recovered from
such a backup, perhaps months ago, to former hosts, possibly with a majority of a group. A thief's move of a node therefore stays (`TestKnownIssueTopologyChangeAdoptsAThiefsReplacement`).

**Cost.** That rotation needs one confirmation. Adoptions by earlier releases have no record.

**Tests.** `TestRotationDropsAnAdoptedGroup` and the others in `test/keys/adopted_groups_test.go`.
