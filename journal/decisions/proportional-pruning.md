# A prune whose cost follows the pruned data

## Problem

A prune rewrote the whole index and every segment under 80% live, so pruning 1,000 records wrote 800 MB. The target is 5% of the freed bytes.
The planner comes from b5f7457, as do the figures in this entry. [Large stores, measured](large-store-measurements.md) has the present ones.

## Why an unread segment may be deleted

The plan merges every run that overlaps the segment, and adds up the unpruned latest entries that point into it. Runs that it does not read could only supersede more entries,
so the sum is an upper bound. It stays one, because a dead record becomes live again only in a salvage, which starts a new planner. Only the manifest's pruned ranges apply,
and only segments before the checkpoint qualify.

## Defects of the first version, in b5f7457

| Defect | Fix |
|---|---|
| Merges dropped pruned entries, which were the only sign of a dead segment. | An entry stays while the log has its record. |
| Every prune read every run that was 0.4% pruned. | The planner keeps its measurements. The first prune after a start still reads those runs once. |
| Dead entries were measured against the index alone, so pruning 30% wrote 20% of the freed bytes. | They are measured against the store: 0.3%. |
| Relocation committed after each 256 KiB that it read: 8.2 to 9.0 s for a partition at 2% live. | It commits after each 256 KiB that it writes: 2.2 to 2.6 s. |

## Changes for the journal

- A relocated record is now written three times, twice to the journal. So the limit for a cheap segment is 1.5% live instead of 3%.
- A batch ends with one checkpoint, so that its records survive the loss of the journal. Before, each 256 KiB had its own, with a manifest.
- b5f7457 also flushed the index before each deletion. That needs space for a run on a full disk, and is unnecessary now that lookups skip an entry without a record.
- A run records how much log it had when it was written. The share that remains tells, without a read, whether a rewrite pays. A run without any log is deleted unread.

## Deleting files

A commit every millisecond while 36 segments of 64 MiB were deleted, in three alternating runs, with a normal p99 of 4.1 to 6.8 ms:

| Method | p99 of commits, ms | Duration, s |
|---|---|---|
| Back to back | 11.9, 11.6, 12.1 | 0.9 |
| **A pause of nine times each deletion** | 9.0, 8.3, 8.7 | 4.6 |
| Truncation in steps of 4 MiB, with pauses | 5.8, 5.7, 4.6 | 4.7 |

Truncation destroys a backup made of hard links, and a copy in progress. With segments of 512 MiB on a quiet disk, the pauses left a p99 of 8.9 ms against 2.5.

All owners apply a prune at the same moment, so each waits a random time. The p99 relative to normal was 1.6, 3.0 and 2.1 without that, and 1.0, 4.2 and 1.4 with it,
on one noisy disk for all owners. That is weak evidence.

## Not reached

Beside epochs that never end, the bound on dead bytes makes a prune copy their records, and it then writes more than 5%.
A large run whose log is mostly overwritten records is not measured until some of its keys are pruned.
