# A preview made a rehearsal's updates real

**Found** by a tester, a model, in the fix of `restore-continues-rehearsed-log.md`. After `restore --dry-run --confirm-log`, the operator emptied the rehearsed disk. The restore still replayed that disk's committee.

**Cause.** A plan copied the longest log to the journal, also in a dry run. A real run also approved that log before its question on the terminal.

**Fix.** A dry run copies no unchecked log. With `--confirm-log`, the question precedes the approval.

**Test.** `TestRestoreContinuesNoRehearsalsLog`, `restore/dry_run_journals_rehearsal.py`.
