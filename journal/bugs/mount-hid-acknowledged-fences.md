# A mount hid acknowledged fences

## Problem

A node starts while its anchor volume is not mounted, and finds an earlier journal of its own below the mount point: the volume began as a copy of that
directory, or the node once recovered without the volume. The journal mismatches, so the node is *stale*, and counts among the five owners of its peers' recoveries.
It stores their fences in a new journal there. The operator mounts the volume, the real journal matches, and the node is trusted without those fences.

It was found by reading. `TestNodeThatCountsInARecoveryKeepsItsFencesAcrossAMount` reproduced it in four variants; in two, `data/` is on a second volume that is mounted too.
The first description, an old `data/` whose real journal is hidden by an empty directory, was a wrong guess: that node has no journal, and is replaced.

## Options

| Option | Result |
|---|---|
| Carry the fences in memory to the next start | A restart of the process loses them. |
| Store them in the manifest too | Four more syncs for each reply, and a mount over both directories still leaves no trace. |
| Count every mismatching node as replaced | A rollback of `data/` on three of six nodes would then need a restore. |
| Replaced if the journal ends before `data/` | Misses a replaced journal that is longer, as after a refill. |
| **Replaced unless the journal is the one that the manifest names, and does not end before it** | Eight bytes in the manifest. |

A stale owner now counts only on the journal with which its `data/` last ran. If a later journal exists elsewhere, the node has been active on it, so that `data/` is
from an earlier incarnation. The fence of the later one then makes it replaced, as before.

The price: a node whose anchor directory alone was rolled back is replaced instead of stale, like one that lost it.

Without a readable manifest, the journal must continue the last segment: it has that salt, and the segment ends between its last checkpoint and its last commit.
