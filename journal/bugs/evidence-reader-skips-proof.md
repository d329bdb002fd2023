# A reader of evidence skipped a proof (ANSWER-3)

**Found by** the testers `reports` and `connectors`, both models, with `reports/watch_skips_proof_after_power_loss.py`,
`connectors/watch_skips_after_power_loss.sh` and `connectors/resume_token_skips_new_proof.py`.

**Symptom.** After a power loss, the resume file of `evidence watch` was ahead of its output. After a restore, a token skipped a signer's new proof.

**Cause.** The command synced only the resume file, and the token hashed only the signers' keys.

**Fix.** The command syncs its output first, and the token hashes whole proofs. `ListEvidence` also returns a proof that is not in the log only once
it is durable.

**Cost.** One sync per page. A token of an earlier release restarts the listing once.

**Tests.** `TestEvidenceTokenSeparatesTwoProofsOfOneSigner`, `TestWatchSavesTokenOnlyAfterOutputIsDurable`.
