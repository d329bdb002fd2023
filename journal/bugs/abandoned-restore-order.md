# One stale disk with an abandoned restore order blocked its group

**Found** by a model that ran other testers' leads (`leads/abandoned_restore_order_blocks_group`). All five nodes waited for the seals of a restore that had been given up.

**Cause.** A recovery took the highest restore ID of any peer.

**Fix.** A node that starts from a known-stale disk forgets the order. If the group has used that order, a disk that is not stale has it too.

**Cost.** None.

**Tests.** `TestStaleDiskWithAnAbandonedRestoreOrderIsRefilled`.
