# Retention hid that another command had pruned an epoch before its export

**Found by** a tester of verdicts, which is a model.

**Symptom.** Another command pruned an epoch while `registry prune --export-directory` waited at its question. The job exited 0 with no file and no warning.

**Cause.** After the seal, the export took every pruned epoch for one that an interrupted run had exported.

**Fix.** It skips only the epochs that were pruned when the run selected them. The others are in `incompleteEpochs`, with a warning.

**Cost.** If the other command exported the epoch to another directory, this run warns too, and its file can be empty.

**Tests.** `TestExportReportsAnEpochPrunedDuringTheReview`, `storage/export_skipped_after_concurrent_prune.py`.
