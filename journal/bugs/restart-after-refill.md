# A group that restarted after a refill held for minutes

**Found** by a model that measured large stores. With about 20 million decisions, a restart of the group soon after a refill held every call for 189 s instead of 0.2 s.

**Cause.** A refilled log is new to the peers, so each compared all of it, and a cold start waits for that.

**Fix.** A node that refills an empty store notes how far it read each peer's log, and stores that with the refill's end. A peer whose own cursors have reached those
positions already has every record before that end, and skips there. Any other peer compares the log as before.

With four million decisions on a busy machine, the cold start took 1.5 s instead of 25.9 s, in one run each.

**Cost.** One stored value of about 80 bytes. A salvaged log, and a refill during which the node or one of its sources restarted, are still compared in full.

**Tests.** `TestColdStartAfterARefillDoesNotCompareTheRefilledLog`, `TestPeerThatLacksARefillsSourceCopiesTheRefill`.
