# A replay mixed an abandoned log with the current one

**Found by** a tester, a model, with `restore/import_prefers_abandoned_log.py`, `restore/import_activates_erased_group.py` and `restore/import_blocks_restore_with_erased_group.py`.

**Symptom.** One restore ran without the backup, which was imported later. In a disaster, the abandoned key of an ID then displaced the one in use, permanently.
If the abandoned log had added a group, the daily job activated it without nodes, and the new epochs held for good. Or no restore was possible, because "the admin directory is out of date".

**Cause.** The replay ordered the confirmations of both logs by log size, and took every fact that was valid at its turn. Only updates that the same journal had marked as lost came last. `cp -n` of another journal had the same effect as the import.

**Fix.** Each confirmation names the highest restore ID of its log, so the replay knows which log is later. It skips an update that gives an ID or a key another binding than a later log has. It omits activations and drains beyond the group count of a later restore.
Outside a restore it activates no group at all. [The decision](../decisions/abandoned-logs-and-late-imports.md) has the alternatives.

**Cost.** A replay reads every confirmation, and once more the updates of logs that have had a restore.

**Tests.** The three scripts, and the tests in `test/operations/restore_histories_test.go`, which take the abandoned log from a backup that was not continued and from a merged journal.
