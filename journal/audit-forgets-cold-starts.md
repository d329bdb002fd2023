# A client's audit forgot a rollback after eight cold starts

**Found** by a model that tested the client's audit, with `clients/gateway_misses_after_nine_starts.py`.

**Symptom.** A gateway was idle during a rollback of all machines and nine cold starts. It then accepted a second digest without an alarm.

**Cause.** The audit compares the client's positions with the group's cold starts, of which the history keeps eight.

**Fix.** Each owner also keeps the 256 starts that last left its history. They are not sent to peers, because the history is in many messages.

**Cost.** From the ninth on, each cold start rewrites that list.

**Limit.** The window is narrower, not closed: an older start is still forgotten, and a refilled owner lacks the list (`TestKnownIssueClientsAuditForgetsAnOldColdStart`, an expected failure).
An alarm for every position older than the list would close it, but would hold idle clients of an intact mesh until they restart. That was not built.

**Test.** `TestClientsAuditOutlastsTheHistoryOfColdStarts`.
