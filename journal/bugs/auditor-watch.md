# An auditor was denied WatchEvidence

**Found** by a tester, a model. Any client could call it.

**Cause.** The list of an auditor's methods omitted it.

**Fix.** It is listed.

**Cost.** None.

**Test.** `TestAuditorWatchesEvidence`.
