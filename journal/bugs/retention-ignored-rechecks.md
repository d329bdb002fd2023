# Retention ignored re-checks

**Found by** a reviewer (a model), with a process test.

**How it showed.** `registry prune --older-than 5s` sealed and pruned an epoch in which a certificate had just been accepted again.

**Cause.** A mark has only the time of its first endorsement, so an epoch that services still re-checked looked idle.

| Where to record a re-check | Result |
|---|---|
| In the mark, at every re-check | Every re-check becomes a write and an fsync, and a client without signer keys can fill the disks. |
| In the mark, at most hourly | Ages below an hour are wrong, or no prune happens for an hour. |
| In a local value per epoch | Recovery does not copy it, so replacing disks loses it. |
| In the record, only in an epoch with a successor, at most once per epoch and second | Chosen. Re-checks in a committee's highest epoch never write, nor do those within a second of the acceptance. |

The exception for the highest epoch [was wrong](retention-misses-recheck-in-partition.md), and is gone.

These options were compared by reasoning, not built. The time is part of the fingerprint, so recovery preserves it.

**Cost.** Up to one more write per superseded epoch, owner and second. Stored values have format version 2, which earlier releases refuse.
Re-checks from before the upgrade are unknown.

**Tests.** `TestRechecksCauseOneWritePerEpochAndSecond`, `TestRecheckInSupersededEpochReachesEveryOwner` and two mutants of the simulator.
