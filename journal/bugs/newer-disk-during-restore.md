# One newer disk emptied its group during an interrupted restore (RESTORE-8)

**Found by** the tester `leads`, a model, with `leads/abandoned_log_blocks_interrupted_restore.py`.

**Symptom.** Four peers pulled the abandoned entries of a disk that started after the order. All of them then set their stores aside, or held on a
split view.

**Cause.** After the order, group 0 continued the log, but a node that lacked the new entries still took any longer log.

**Fix.** Until the seals, a node appends only entries that group 0 confirms (`registrylog/restore.go`). An active owner of group 0 proposes others by
Paxos. A node that learned of the order from its peers can be set aside although it is active, and causes no split view. The order is durable.

A checkpoint in the order was rejected by reasoning. An active group 0 can choose an entry between the status and the order, and every disk with that
entry would look abandoned. A recovering owner of group 0 still takes any longer log, because a restore may need it. If that log turns out to be
abandoned, this owner is set aside too.

**Cost.** Between the order and the seals, entries come from group 0 directly, and only while it is active.

**Tests.** `TestNewerDiskDuringInterruptedRestoreSetsNoOtherStoreAside`.
