# The conflict of a signer outside the key's epoch delayed no vote

**Found by** a model that tested the core's verdicts.

**Symptom.** The request that revealed the conflict was answered at once, and the caller's next request, at another group, was accepted with that signer: 27 of 29 trials at 50 ms of delay.

**Cause.** The wait for evidence covered only members. A coordinator also learned nothing of a conflict that another owner found in its list, whether of an outsider or for a pruned key.

**Fix.** A request waits for the pending proof against any of its signers. A merge's reply has the pending proofs against the signers of its unrecorded statements.

**Cost.** Such a request takes up to 1 s longer, as with a member: 0.55 s in the script.

**Tests.** `voting/outsider_conflict_does_not_delay_vote.py`, `TestAnswerWaitsForTheEvidenceOfAnUnrecordedConflict` and two mutants. The first version of that test missed both, because in one group the proof was stored before a majority had synced.
