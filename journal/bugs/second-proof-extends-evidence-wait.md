# A second proof turned an answer into `NO_MAJORITY`

**Found by** a tester of the core, which is a model, as a lead: with group 0 down, 7 of 6,512 calls to other groups were held with `NO_MAJORITY`. All had signers with new evidence.

**Cause.** A vote waits until each pending proof against its signers is stored or 1 s old. A proof that arrived during that wait extended it, beyond the request's 1.5 s.
The caller then got `NO_MAJORITY` instead of `EVIDENCE_PENDING`, or of a verdict. The simulator shows this; the tester's history was not kept, so its seven calls were not traced.

**Fix.** A request waits for evidence for at most 1 s in total, as the manual says.

**Limit.** An owner that the collector asks again begins a new wait, so owners that learn a second proof at different times can still cause that hold. A retry gets the answer.

**Cost.** None. A signer whose proof is not stored yet is reported as `EVIDENCE_PENDING`, as before.

**Test.** `TestSecondProofDoesNotExtendTheWaitForEvidence`.
