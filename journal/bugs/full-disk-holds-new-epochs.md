# A node with a full disk held every new epoch

**Found by** the tester "storage", a model (PROMISE-2).

**Symptom.** It answered `NO_MAJORITY` for each epoch that was registered after its failure, although four owners were ready.

**Cause.** It forwarded only epochs that its own registry log has, and a failed node cannot extend that log.

**Fix.** It forwards an unknown epoch too, and its collector looks the placement up.

**Cost.** None.

**Tests.** `TestNodeWithAFailedDiskForwardsAnEpochThatItLacks`.
