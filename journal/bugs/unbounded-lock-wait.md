# Commands waited for a lock without a limit

**Found by** the tester "reports", a model (HANG-12).

**Symptom.** `evidence export` into a node's `data/`, or under `flock DIRECTORY`, printed nothing and ignored SIGTERM.

**Cause.** It made a blocking `flock` call on the output's directory, which other programs lock for their own purposes.

**Fix.** Output files have [their own lock](concurrent-output-files.md). A wait for either kind of lock fails after 30 s, and names the path.

**Cost.** A command fails if another one holds its lock for longer, as a second `registry prune` into one export directory can.

**Tests.** `TestWriteDoesNotWaitForALockOfTheDirectory`, `TestWaitForALockTimesOut`.
