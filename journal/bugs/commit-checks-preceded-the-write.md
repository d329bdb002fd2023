# A commit's checks preceded its write, and one of its errors was dropped

**Found** by a model that read the code. A journal that was deleted during a stalled write was still acknowledged. A failed write of `.commit-count-v1` was
ignored, so a resumed checkpoint of the process would not have seen the later commits in it.

**Cause.** The commit thread checks the files while the device writes, however long that takes. The writer goroutine had two more copies of the steps, and
the count was written outside the store, after the commit was durable for readers.

**Fix.** `confirmCommit` has the steps for every kind of commit, and the count is one of them. The thread's result replaces it only for a commit of at most 20 ms.
A node that cannot write the count fails its store, and does not start. It syncs the file once at its start, so that a full volume cannot prevent that.

Waiting for each write on the thread would be simpler, but [costs 0.1 to 0.4 ms at the median](../decisions/commit-thread.md), and gains nothing: a file can also be deleted just after any check.

**Cost.** A commit that takes over 20 ms also wakes the writer goroutine.

**Test.** `TestJournalThatIsDeletedDuringASlowWriteGetsNoCommit`, `TestCommitThatCannotBeCountedIsNotDurable` and `TestFailedWriteOfTheCountIsReported`.
