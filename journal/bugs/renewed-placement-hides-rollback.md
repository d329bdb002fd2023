# A renewed placement took a rolled-back checkpoint

**Found** by a tester, a model, with `clients/renewed_placement_hides_rollback.py`, as a fault of [the renewal](moved-epoch-at-restored-group.md). After an unnoticed rollback of all machines, a gateway accepted a key that had not moved, and then a second digest for one that had.

**Cause.** Once any group had shown a later restore, the next acceptance replaced the remembered placement and checkpoint, without an audit.

**Fix.** It raises only the restore ID, unless the accepting group itself has the later restore.

**Test.** `TestRestoreOfAnotherGroupReplacesNoPlacementsCheckpoint`.
