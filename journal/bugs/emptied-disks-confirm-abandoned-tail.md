# Two emptied disks confirm the abandoned entries of one salvaged store

**Found by** a tester (a model), with `restore/emptied_disks_confirm_abandoned_tail.py`. It failed 3 of 3 further runs, and passes with one emptied disk.

**Symptom.** a884166 had salvaged and pruned one store before a restore. After the upgrade that node waited, as intended. Two other nodes were then emptied, and the intact nodes' logs grew from 7 entries to 24.

**Cause.** `ConfirmTail` counts peers with known-stale disks among the majority that may have had the log's last entry. Entries of a884166 have no predecessor's hash, and pruning erases their order on the disk.

**First attempt.** Without that count, `TestRestoredMeshOfAnEarlierReleaseStartsWithALaggingNode/lostCount=1` never recovers. There a majority chose the last entry while the others were down, and all but one of its disks were then lost.
The log sizes and stale marks are the same in both cases: one longer log, a minority of lost disks, and intact peers with shorter logs. The waiting node's status would also advise emptying the only copy of that entry.

**Fix.** The disk has other evidence. Only a salvage leaves such entries, and every release's salvage skips 2^40 log positions, which no prune undoes. A store that ends below that was never salvaged, and keeps the count.
Any other store needs peers that show its log. Its status advises `restore --group 0`, or [`--all` in another group](tail-remedy-drops-acceptance.md), if emptying it would make a stale majority. That restore keeps the records, and gives every node the longer log before it seals.

**Cost.** The group in the script now holds until a restore. So does a group whose real last entry of a884166 is left only on a store that was salvaged or has written 1 TiB.

**Tests.** `TestEmptiedDisksConfirmNoTailOfASalvagedStore`, `TestLaterOpenKnowsOfASalvage`, and the script.
