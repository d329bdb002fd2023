# A failed copy of a proof to the journal was never repeated

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/watch_never_retries_journal.py`. The mesh restarted just after an administrator's watch had printed a proof. After a later rollback of whole machines and a restore, the signer counted again.

**Cause.** The watch warned once, and then waited for the next proof. `evidence list` and `evidence export` copied only at their start, so one that waited through an outage printed proofs that it never saved. Any error in opening `admin/` was taken for its absence.

**Fix.** A failed copy is repeated after 1 to 16 s, and once more when a command that has read proofs ends. All three commands request a copy after they have read proofs. A damaged `admin/` gives a warning.

**Cost.** `evidence list` and `evidence export` list the proofs once more.

**Tests.** `TestJournalFollowerRepeatsAFailedCompletion`, `TestJournalFollowerRepeatsOnlyARequestedCompletionAtItsClose`, `TestEvidenceCommandsCompleteTheJournalAfterAnOutage`.

**A second tester**, a model, found two more cases. With `evidence export | head`, SIGPIPE ended the copy (`clients/evidence_reader_dies_before_journal_copy.py`). These commands now ignore that signal once they have
proofs, and exit 2 after the copy (`TestEvidenceCommandsCompleteTheJournalAfterTheirReaderEnds`).

**Open.** The copy reads the proofs from the mesh again, so a rollback in that moment loses one that was printed (`open/watch_loses_printed_proof.py`). Saving the printed page instead was not tried.
