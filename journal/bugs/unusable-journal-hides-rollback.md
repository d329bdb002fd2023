# A journal that could not be completed hid a rollback

**Found by** a model, as a lead from reading the code. Another reproduced it on real processes, with a damaged file.

**Symptom.** With a read-only or damaged journal, reading commands warned about the journal, but not about the rollback that it showed. `evidence exposure` exited 0 if its check failed.

**Cause.** `reconcileJournal` returned on a failed copy, before its check. `FetchExposure` took every error but `ErrRolledBack` for the absence of a rollback.

**Fix.** The check always runs, and its alarm comes first. If the journal lacks updates, the log's restore IDs tell whether every group was restored, so another copy's restore raises no false alarm. An exposure whose check fails is incomplete.

**Test.** `TestDamagedJournalHidesNoRollback`.
