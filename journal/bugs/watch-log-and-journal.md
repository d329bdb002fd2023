# A watch's proofs could be lost in four ways

**Found** by a tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An administrator's `evidence watch` printed seven proofs. After a rollback of whole machines and a restore, the signers counted again. | The watch completed the journal once, at its start. | Each page with proofs requests another completion, in the background. | `TestEvidenceWatchJournalsItsProofsAndGuardsItsLog`, `clients/watch_proof_not_journaled.py` |
| The log's volume filled. The next run appended the repeated proof to the partial line, and `evidence verify` rejected the file. | A short write stayed in the file. | A failed write is truncated away. After a crash, the next run starts on a new line, and readers name the partial line. | `TestWatchRemovesAPartialLine`, `TestWatchStartsOnANewLine`, `watch_glues_proof_to_torn_line.sh` |
| `evidence export --output LOG` replaced the log of a running watch, if it had one line or none. The watch wrote on to the unlinked file. | One line parsed as an export, and an empty file was not checked. | The watch holds a shared lock on its output, which the export respects. One JSON line without a list is no export. | The first test, `export_replaces_open_watch_log.sh` |
| A pipeline crashed, and the next run skipped the proofs that were still in the pipe. | A write to a pipe counted as delivery. | The token is saved once the pipe is empty. A pipe cannot tell whether its reader has handled what it read. | `TestWatchWaitsForThePipesReader`, `watch_skips_unread_pipe.sh` |

A second tester, a model, stopped the watch right after it had printed, which canceled the completion silently. A requested completion now outlasts the signal, also SIGHUP, by 5 s, or warns
(`TestInterruptedWatchJournalsTheProofsThatItPrinted`, `clients/watch_stop_loses_journal_entry.py`).
A later SIGHUP still ends a watch that is blocked on its output (`clients/watch_ignores_hangup_at_full_pipe.py`).

**Cost.** An administrator's watch reads the registry after each new proof.
