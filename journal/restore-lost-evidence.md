# A rollback of data/ lost stored evidence

**Found by** the tester "documented", a model (RESTORE-1).

**Symptom.** Quarantined signers counted again after the documented restore.

**Cause.** Proofs existed only in `data/` and in exports.

**Fix.** Every owner of group 0 copies each logged proof to `received-updates/`, and `restore` imports those.

**A gap in the first fix.** Only a restore of group 0 collected the proofs, as a tester, a model, showed. Every restore does now, and a lost proof makes one that omits group 0 require `--all` (`TestRestoreOfAnotherGroupNoticesALostProof`).

**Limit.** The copy starts when the entry is applied, and no acknowledgement waits for it. A proof is still lost if every owner of group 0 dies before that write, and none starts on that `data/` again.

**Cost.** One file and two syncs per entry with a proof, at each owner of group 0, off the event loop.

**Tests.** `TestRestoreCollectsEpochsAndProofsFromEveryRegistryOwner`.
