# A partial cold start skips the client's audit (open)

**Found** by a tester, a model. Three machines were rolled back while two ran on, cut off. Only one of the three finished its recovery, and decided with those two. A gateway accepted a second digest for its latest acceptance.

**Cause.** `isAuditDue` needs a majority of changed incarnations, but one recovery makes a cold start. The verdict then stores the new incarnation, so the later restarts make no audit due either.

**Not tried.** Let a vote say that its owner's recovery was a cold start, or audit after any changed incarnation.

**Test.** `open/partial_cold_start_skips_audit.py`, expected to fail.
