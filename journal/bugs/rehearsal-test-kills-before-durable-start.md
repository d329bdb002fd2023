# A rehearsal test killed the real group before its starts were durable

**Found by** CI on a loaded machine. In `TestRestoreContinuesNoRehearsalsLog`, `restore --dry-run` listed the rehearsal's epoch.

**Cause.** The set-up started the real group twice, and killed it as soon as it was ready. A node is ready before its activation is durable, since only its acknowledgements wait for that.
With slow writes neither start reached node-0's anchor or any report. The rehearsal's disk then covered everything that the group had acknowledged, so it was not known stale.
That is the state of `TestKnownIssueRestoreContinuesARehearsalThatIsNotKnownStale`, not the one that the test is about.

**Fix.** The set-up waits until each node reports durable progress in its new incarnation (`waitForDurableStarts`). The assertions and the product are unchanged.

**Test.** With `strace` failing `io_uring_setup` and delaying each `pwrite64` by 50 to 200 ms, the old test failed 5 of 6 runs, twice with CI's message, and the new one passed 6 of 6.
