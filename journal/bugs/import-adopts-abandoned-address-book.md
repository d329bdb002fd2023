# An import adopted an abandoned address book

**Found by** a tester, a model, that attacked the fix for [mixed logs](replay-mixes-histories.md), with `restore/late_import_retires_group_in_use.py`, `restore/late_import_revokes_machines_in_use.py` and `restore/import_adopts_erased_group.py`.

**Symptom.** A rollback erased a topology change, and the mesh was restored without the backup. A later import adopted that change. It retired a group with an open epoch, revoked the machines in use and so their receipts, or added a group whose absence blocked a restore.
The retirement needed `topology activate`, which the first fix for late imports had advised.

**Cause.** Logs were compared by restore ID, but address books only by version. The backup kept the abandoned book as its current one for as long as its version was the higher.

**Fix.** A book is abandoned once group 0 is ready without it. The backup then moves it to `address-book-HASH.bin`. If the backup has not seen that, the import applies the same test, and also takes a later restore in the journal as proof.
It adopts nothing of such a book, and names the revoked keys that are valid again, except those of a retirement, which no replacement could supersede (`restore/backup_alarm_never_clears.py`). A book of a later authority key is never abandoned. The advice to run `topology activate` is deleted.

**Cost.** After a false `resume`, the import does not bring an erased topology change back. The operator repeats it.

**Tests.** The scripts, `restore/late_import_ignores_node_revocation.py`, `TestBackupSavesANodeRevocationAfterARollbackOfTheAddressBook`, and `TestFactsOutliveOmittedAndLateSteps`, which had avoided the case by replacing a node.
