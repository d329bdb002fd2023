# A frozen file system blocked the event loop

**Found** by a model that tested deployments. `fsfreeze`, which precedes a volume snapshot, silenced a node completely (`frozen_data_volume`).

**Cause.** The loop itself submitted commits, stored into the anchor's mapping, checked the anchor's path, saved a new authority generation, and reopened a failed store.

**Fix.** Other goroutines do all of these. The loop only reads the anchor's page, which is locked in memory. A node whose write has waited for 2 s reports that it is not ready.
The loop can still read an evicted record, which a freeze does not block but a stalled device does.

**Cost.** Two hand-offs between threads per commit.

**Tests.** `TestNodeOnAFrozenFileSystemStillAnswers`.
