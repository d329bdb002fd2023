# An interrupted rotation kept a thief's group

**Found** by a tester of the operator's tools, a model, with two scripts in `test/reproductions/topology/`.

| How it showed | Cause | Fix |
|---|---|---|
| `killed_rotation_keeps_activated_group.py`: after a kill and a rerun, the activated group of a discarded address book stayed active, and decided a new epoch. | The rotation's own book has that group until its retirement, the last step. Only the killed process knew that it was a discarded one. | `admin/group-N.discarded` records it before the book is written. The rerun retires it, or names it if it may have records by then. |
| `interrupted_rotation_keeps_discarded_group.py`: after a signal during the read of the registry, an inactive group entered the new book. | The plan took a canceled read for an unavailable registry. | A canceled rotation writes nothing. |

A second tester, a model, found that a run with a wrong recovery key left that file, and a later rotation retired an adopted group (`failed_rotation_leaves_discarded_record.py`).
The file is now written after the key's check (`TestRotationWithAWrongRecoveryKeyRecordsNoDiscardedGroup`).
A failed write of the book left it too (`full_disk_rotation_leaves_discarded_record.py`), so only a run with `--discard-address-book` acts on it (`TestRotationWithoutDiscardRetiresNoRecordedGroup`).

**Limit.** An epoch that is registered between the two runs can be placed on that group. A failed first run says so; a killed one cannot.

**Test.** `TestRepeatedRotationRetiresTheDiscardedGroupUnlessItHasRecords`. The second window lasts milliseconds, and only its script shows it.
