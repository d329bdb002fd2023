# Reads did not warn of lost proofs

**Found by** a tester, a model, with `restore/status_misses_lost_proofs.py`.

**Symptom.** After a rollback that erased only proofs, `status` and `evidence list` showed a healthy mesh.

**Cause.** Their short check never compared the journal's proofs with the log.

**Fix.** The [comparison of signers](reads-skip-older-proofs.md) works in both directions.

**Test.** `TestReadsWarnThatTheLogLacksAProofOfTheJournal`.
