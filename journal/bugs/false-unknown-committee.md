# UNKNOWN_COMMITTEE was false

**Found by** the tester "history", a model (ANSWER-6).

**Symptom.** The hold that says "nothing was stored" followed a call that had stored its certificate, and a call that started after `registry apply` had finished.

**Cause.** A call kept the hold of its first lookup while a later attempt was open. A call also joined a lookup that was sent before it began.

**Fix.** A call that has found its group reports `NO_MAJORITY` instead. A negative lookup answers only the calls that preceded it, and the others get a new one.

**Cost.** One more lookup for such calls.

**Tests.** `TestCallThatReachedOwnersDoesNotReportAnUnknownCommittee`, `TestUnknownCommitteeAnswersOnlyCallsFromBeforeTheLookup`.
