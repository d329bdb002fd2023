# An abandoned registry log circulated in its group without end

**Found by** the tester `t-ops`, a model, with `restore/abandoned_log_circulates_in_group.py`.

**Symptom.** All of group 0 started from a backup that a restore had abandoned. Each node set a store aside every 2 s, and `restore` never succeeded.

**Cause.** A node forgot why it had set its store aside, and pulled the same log from a peer that had not been told yet.

**Fix.** The next start gets the ID of that restore, and ignores entries from logs without it for 20 s. That exceeds a round of heartbeats, which tells every peer.

A durable requirement was rejected by reasoning: if another rollback erases that restore, the node could never take the surviving log, which `restore` waits for.

**Cost.** If every log with that restore is lost within those 20 s, the node's refill waits for the rest of them.

**Tests.** `TestNodeDoesNotPullTheAbandonedLogThatItHasSetAside`, with a mutant.
