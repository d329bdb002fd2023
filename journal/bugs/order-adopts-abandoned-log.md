# A restore order made an abandoned log part of the restore

**Found by** the tester `t-core`, a model, with `restore/order_adopts_abandoned_log.py`.

**Symptom.** A node of group 0 started on an abandoned disk while `restore` ran. The whole mesh then held on a split view, also after a rerun.

**Cause.** The command compared only logs of equal size, so it ordered the new boot before that had heard from a peer. With the order, both sides of the fork had the same restore.

**Fix.** An owner of group 0 gets its order only when a majority of the group shows its head. A longer log that continues theirs reaches them first. An abandoned one meets peers with a later restore, and is set aside.

Comparing the logged restores between nodes with the same order was rejected by reasoning: a disk from a later, abandoned restore would win that comparison.

**Cost.** An order may wait one more poll.

**Tests.** `TestRegistryOwnerWithALogOfItsOwnGetsNoOrder` has the rule. The script has the race: it failed in 2 of 3 runs before the fix.
