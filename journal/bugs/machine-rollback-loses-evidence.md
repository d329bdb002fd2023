# A rollback of whole machines loses evidence (narrowed)

**Found by** a tester, a model, with `open/machine_rollback_loses_evidence.py`.

**Symptom.** Every machine returned to an image from before a quarantine. After `restore --all` the signers counted again, even if an administrator had seen the quarantine in `status`.

**Cause.** Outside the nodes, only an explicit export kept proofs.

**Fix.** Every command that completes the journal now copies the log's proofs too. A restore imports them. A log that lacks one raises the rollback alarm, and after another copy's restore the next change imports them.

**Why the rest is impossible.** In the script no command runs between the proof and the rollback. The machines and `admin/` are then equal, byte for byte, to those of a run without the equivocation. In that run the
restore must leave the signers counting, so it does in both. Only a copy on another machine helps. A quarantine could wait for one, but that machine is then one more node that the same rollback can include,
and its outage would keep an equivocator pending. `evidence watch` makes such a copy without the wait.

**Cost.** One journal file for each command that finds new proofs. Commands read those files.

**Tests.** `TestJournalKeepsProofsThroughARollbackOfWholeMachines`.

**Changed later:** [a restore replays only what is known to be real](../decisions/restore-replays-only-known-facts.md).
