# A prune hid that a restore had lost releases

**Found by** a tester (a model). After `restore --group 1` and the daily retention, `evidence exposure` exited 4 and referred to the exports. Those lacked 7 of 20 accepted releases.

**Cause.** The registry's state forgets the restored groups of an epoch when it compacts it.

**Fix.** If a list selects a pruned epoch and reaches back to a restore, the command replays the log, and finds the epochs that were restored before their prune.

A flag in the compacted ranges would change the snapshot's format, and be absent from existing snapshots. Exit status 3 for every pruned epoch after any restore would be simpler, but would end status 4 for good.

**Cost.** One more replay of the log in that case. It was not timed on a large log.

**Tests.** `audit/pruned_restored_epoch_hides_loss.py`, `TestReplayFindsOnlyEpochsThatWereRestoredBeforeTheirPrune`.
