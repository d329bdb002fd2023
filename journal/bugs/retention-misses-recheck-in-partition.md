# Retention missed the re-checks of a group that was cut off

**Found by** a tester of the core, which is a model, with `test/reproductions/storage/retention_misses_recheck_in_partition.py`. With an age of 12 s, an epoch was pruned 1.3 s after an accepted re-check.

**Cause.** An owner recorded a re-check only if its own log had a later epoch. A registration does not wait for every group, so a group behind a partition recorded none.

**Fix.** Owners record re-checks in every epoch. They cannot know that their log is complete.

**Cost.** The [limits on those writes](recheck-write-limit.md) now also apply to current epochs: one per epoch and second, and beyond 64 epochs in a second one per epoch and hour. Such a re-check waits for a commit.

**Tests.** `TestRecheckIsRecordedBeforeTheSuccessorIsKnown`. Two earlier tests asserted that the highest epoch has no record of a re-check, which was the bug, and lost that assertion.
The new write also hid two mutants from `TestCopyIncludesRecordsOfUnknownEpoch`, which now uses up that second's write on another key. A tester found that this first version no longer caught a restart that forgets skipped orphans; that is now a mutant too.
