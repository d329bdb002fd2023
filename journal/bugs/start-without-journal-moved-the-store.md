# A start without the journal moved the store off it

## Problem

After a power loss, six nodes started while their anchor volumes were not mounted. The operator mounted them under the running nodes. Each node noticed that its new
journal was gone, and saved that journal's records to `data/`. The real journals then mismatched, and the restore lost 30 of 30 acceptances, of which they had the only copy.
A second start, a full journal and a prune had the same effect.

The cause was the mechanism: a store without its journal only postponed its first checkpoint, so every path that wrote one needed a special case.

## Options

| Option | Result |
|---|---|
| Skip the save while the checkpoint is postponed | Fixes one of four triggers. |
| Keep all records in the new journal until the recovery ends | A refill can be larger than the anchor volume, and a start reads the journal into memory. |
| A second file with the old manifest | It needs an order with the manifest's writes, and survives a backup that is copied over `data/`. |
| **The manifest embeds the one that the start found** | One rename sets or clears it. The log only grows, so a return of the journal is a truncation. |

The postponed checkpoint is deleted. The price is that the older runs are not merged, and nothing is pruned, until the recovery ends.

The fork point also stores where the segments' files ended. Otherwise a journal that the first start rejected, because an interrupted checkpoint had written beyond it, would match at the second.

## Tests

`internal/storage/fork_test.go`. Four of its tests failed before the change. One cuts the power before every operation of four starts and a refill, and then puts the journal back.

## Limit

The fences and reservations that the node acknowledged meanwhile are read from the new journal. If the mount hides that, they are lost. A node without a journal
counts in no recovery, so this concerns only a node that ran on a mismatching journal, which was then swapped for the right one. [That is fixed since](mount-hid-acknowledged-fences.md).
