# `status` printed no report beside silent nodes

**Found** by a tester, a model, with `topology/status_times_out_beside_silent_nodes.py`, as a regression of [the fix of an interrupted wait](interrupted-retirement-loses-statements.md). With only `client/` and a timeout of up to 5 s, it exited 2.

**Cause.** A wait no longer succeeds after its context has ended. The survey of revocations gave it a context that ends with its own calls.

**Fix.** Only the calls get that context.

**Test.** `TestStatusWithAClientDirectoryReportsAPausedMajority`.
