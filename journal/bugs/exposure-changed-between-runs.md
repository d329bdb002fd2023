# The exposure list changed between runs

**Found by** a reviewer (a model), who saw 3, 3, 4 and 4 releases in consecutive runs with no new request.

**Cause.** The scan took pages from all owners, and stopped when any majority had ended. A mark that one owner had was listed only if that owner was fast.

**Fix.** `evidence exposure` and the retention export wait for every owner that keeps answering. Dropping the marks that a majority lacks
would not do, because anti-entropy soon copies them to all. The owners [void](marks-without-a-quorum.md) such a mark instead, and it is listed only until then.

**Cost.** A scan lasts as long as its slowest owner's. An unresponsive owner adds 5 s.

**Test.** `TestScanWaitsForASlowOwnerButNotForAPausedOne`.
