# The advised restore lost the backup's quarantines

**Found by** a tester, a model, with `user/restore_without_import_loses_quarantine.sh`.

**Symptom.** All disks were lost, and only the backup had a proof. `status` advised `qcmesh restore` alone, after which the signer counted again. `backup verify` passed, and a late `backup import` exited 0 and changed no verdict.

**Cause.** Only the manual named the import. The import wrote the journal, and left the rest to the next `registry apply`. `backup verify` checked each log by itself.

**Fix.** `status`, the alert, and the plan and result of a restore name the import. With a ready group 0, the import gives the mesh what it lacks, also if it rejects the backup's address book. Otherwise it prints what is still to run.
`backup verify` exits 1 while the current log lacks a proof, a revocation or a parent of an earlier one.

**What remains.** A restore cannot read a backup that nobody has imported. An operator who skips the step has the signer counted until the import. See [the decision](../decisions/abandoned-logs-and-late-imports.md).

**Cost.** An import asks group 0 for its status, and reads the registry if that is ready.

**Tests.** The script, and `TestLateImportTakesEffectOrNamesTheNextStep`.
