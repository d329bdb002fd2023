# A rollback of data/ lost stored evidence

**Found by** the tester "documented", a model (RESTORE-1).

**Symptom.** Quarantined signers counted again after the documented restore.

**Cause.** Proofs existed only in `data/` and in exports.

**Fix.** Every owner of group 0 copies each logged proof to `received-updates/`, and `restore` imports those.

**A gap in the first fix.** Only a restore of group 0 collected the proofs, as a tester, a model, showed. Every restore does now, and a lost proof makes one that omits group 0 require `--all` (`TestRestoreOfAnotherGroupNoticesALostProof`).

**A second gap.** No acknowledgement waited for the copy. See [uncopied-proof-is-lost.md](uncopied-proof-is-lost.md).

**Cost.** One file and two syncs per entry with a proof, at each owner of group 0, off the event loop.

**Tests.** `TestRestoreCollectsEpochsAndProofsFromEveryRegistryOwner`.
