# An exposure was complete although a restore may lack epochs

**Found by** a model, as a lead from reading the code. Another reproduced it on real processes.

**Symptom.** A rollback of whole machines erased an epoch with an acceptance. After the restore, its signers were registered again. `evidence exposure --signer` listed nothing, and exited 0.

**Cause.** Only epochs in the log could make the list incomplete.

**Fix.** If the log has a restore that may lack epochs, the list for any signer is incomplete, and says so with `mayLackEpochs`.

**Cost.** After a restore of group 0 the exit status stays 3, also for later signers: the mesh cannot know when a key was first used.

**Test.** `TestExposureIsIncompleteAfterARestoreThatMayLackEpochs`.
