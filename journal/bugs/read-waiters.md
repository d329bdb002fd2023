# Waiting reads were never woken

**Found** by a tester, a model. Of 100 identities with one `GetTopology` each, 83 failed after 10 s. Half of 2,000 watches ended. Forty unread watches blocked their identity's other reads.

**Cause.** The pool was shared, but each identity had its own queue, which only its own calls woke. A watch held its read units during a send without a deadline.

**Fix.** Each pool has one queue, which every release serves in round robin. A watch trades its units for memory before it sends. Streams' messages leave a quarter of the share to calls.

**Cost.** A mutex per acquisition and release.

**Test.** `TestReadsThatWaitForOtherIdentitiesResumeAtOnce`, `TestWaitingIdentitiesTakeTurns`, `TestWatchesThatAreNotReadStopNoRead`.
