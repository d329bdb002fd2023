# An exposure was complete although a restore may lack epochs

**Found by** a model, as a lead from reading the code. A tester, a model, showed it with `restore/exposure_omits_unreplayed_epoch.py`, where the journal even had the lost epoch.

**Symptom.** A rollback of whole machines erased an epoch with an acceptance. After the restore, its signers were registered again. `evidence exposure --signer` listed nothing, and exited 0.

**Cause.** Only epochs in the log could make the list incomplete.

**Fix.** If the log has a restore that may lack epochs, the list for any signer is incomplete, and says so with `mayLackEpochs`.
`--all` is also incomplete while the log lacks updates or proofs of this journal, which may select further signers. The next registry change replays those.

**Cost.** After a restore of group 0 the exit status stays 3, also for later signers: the mesh cannot know when a key was first used.

**Tests.** `TestExposureIsIncompleteAfterARestoreThatMayLackEpochs`, `TestExposureIsIncompleteUntilAnotherCopysLossIsReplayed`.
