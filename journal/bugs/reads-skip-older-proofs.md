# Reads did not copy older proofs to the journal

**Found by** a tester, a model, with `restore/upgraded_journal_lacks_proofs.py` and `restore/dry_run_hides_proofs_from_journal.py`.

**Symptom.** After an upgrade or a restore's dry run, `status` and `evidence list` copied no proof. After a rollback of whole machines, the signers counted again.

**Cause.** They read only the entries after the last confirmation, and took that for a sign that all earlier proofs were saved.

**Fix.** They list the mesh's evidence, and read the whole registry unless the journal accuses exactly the same signers.

**Cost.** One more majority read of all proofs for `status`, `record`, `evidence list` and `evidence export`.

**Test.** `TestReadsCopyProofsFromBeforeTheLastConfirmation`.

**Regression.** A tester, a model, found with `restore/status_waits_during_restore.py` that `status` waited between a restore's order and its seal, when no node lists evidence. That call now shares the 2 s timeout, after which the whole registry is read. It has no Go test.
