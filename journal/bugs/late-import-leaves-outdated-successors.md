# A late import left the successor epochs out of date

**Found by** a tester, a model, that attacked the fix for [late imports](restore-without-import.md), with `restore/late_import_leaves_outdated_successors.py`.

**Symptom.** The operator followed the restore's output: the import first, and then `successor-epochs.jsonl`. That file readmitted a removed member, and reopened an ended committee.

**Cause.** Only a restore wrote the file, and the import reported that nothing remained.

**Fix.** An import that adds facts writes the file again, and keeps the earlier one. If the successors are registered already, it names each committee that the abandoned log has ended, or whose open epoch repeats a definition that this log has replaced.
It does not seal those epochs, because they may be in use on purpose.

**Cost.** Such a committee is named by every import of that backup.

**Tests.** The script, and `TestLateImportCorrectsTheSuccessorEpochs`.
