# A store that was set aside lost its proofs (RESTORE-4)

**Found by** the tester `restore`, a model, with `restore/set_aside_drops_evidence.py`.

**Symptom.** One connection reset lost all 55 proofs of a disk with an abandoned log, and the quarantined signers counted again.

**Cause.** The node sent the proofs once, to one peer, and stopped in the same step.

**Fix.** The node writes them to `proofs-v1.bin` before the move, and the file moves with the store. Every start reads these files, and saves and
submits each proof whose signer has none.

Waiting for the log to have the proofs before the move was rejected by reasoning: a cold start of group 0 needs this node first.

**Cost.** One file per store that is set aside, which each start reads.

**Tests.** `TestProofsOutliveStoreThatIsSetAside`, `TestProofsMoveWithTheStore`, `TestDisksWithAnAbandonedRegistryLogAreSetAside`.
