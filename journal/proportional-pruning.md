# A prune whose cost follows the pruned data

## Problem

At a884166 a prune rewrote the whole index and every segment under 80% live, so pruning 1,000 records wrote 800 MB. The target is at most 5% of the freed bytes,
at every size, with a p99 within 1.5 times normal. internal/storage/doc.go has the resulting rules.

All figures come from a shared 32-core virtual machine with ext4 (`discard`, no journal), mostly at a load average of 30 to 50.

## Why an unread segment may be deleted

The plan merges every run that overlaps the segment, and adds up the unpruned latest entries that point into it. Runs that it does not read could only supersede more entries,
so the sum is an upper bound, and it stays one because a dead record never becomes live. Tombstones and metadata count like other records. Only the manifest's pruned ranges apply,
and only segments before the checkpoint qualify. With a sum of 0, each unpruned key of the segment has a newer record that a run already indexes.
`TestCrashBeforeEveryOperationOfPruning` fails if the sum omits tombstones.

## What the first version got wrong

It lost no live record in any test. A review and the benchmarks found these defects.

| Defect | Fix |
|---|---|
| Merges dropped pruned entries, which were the only sign of a dead segment. After a crash, or a second prune during the first, the space was never freed. | An entry stays while the log has its record. A count of record bytes per run would also work, but changes the format. |
| A segment was deleted while its relocated records were after the checkpoint, as at a884166. Damage there left entries without records, whose fingerprints matched a peer's. | A flush precedes the deletion. |
| Every prune read every run that was 0.4% pruned: up to 110 GB of index. | The planner keeps its measurements. The first prune after a start still reads those runs once. |
| Dead entries were measured against the index alone. Pruning 30% of a store with a million decisions rewrote it, and wrote 20% of the freed bytes. | They are measured against the store. The same prune writes 0.3%. |
| Relocation committed after each 256 KiB that it read. At 2% live, a partition took 8.2 to 9.0 s and wrote 3.7%. | It commits after each 256 KiB that it writes: 2.2 to 2.6 s and 2.5%, before the pauses below. |

## Deleting files

`BenchmarkCommitsDuringPrune` commits a record every millisecond while 36 dead segments of the real size are deleted. Three alternating runs, in which the normal p99 was 4.1 to 6.8 ms:

| Method | p99 of commits, ms | Duration, s |
|---|---|---|
| Back to back | 11.9, 11.6, 12.1 | 0.9 |
| **A pause of nine times each deletion** | 9.0, 8.3, 8.7 | 4.6 |
| Truncation in steps of 4 MiB, with pauses | 5.8, 5.7, 4.6 | 4.7 |

Truncation is the only method without a visible effect, but it destroys a backup made of hard links, and a copy in progress. The pause leaves one node at about 1.6 times normal,
and a verdict needs only a majority. Pausing also after small files made a day of shrunken files take 4 s instead of 0.6, so those have no pause.

## One owner at a time

All owners apply a prune at the same moment. Each now waits a random time of up to 50 ms per MiB, which is 13 to 23 times the duration of the work. Taking turns through the protocol would
be exact, but needs messages and a rule for absent owners. `largestore --decisions 1000000 --steps baseline,prune` in bench/, with five stores on one disk, three alternating runs:

| | p99 during the prune, relative to the baseline | Space freed after, s |
|---|---|---|
| No delay | 1.6, 3.0, 2.1 | 0.9, 1.2, 2.4 |
| **Random delay** | 1.0, 4.2, 1.4 | 10.4, 9.9, 11.6 |

This is weak evidence. The baseline's p99 varied from 5 to 28 ms, the delayed runs cover a longer window, and on one disk each owner's deletions delay all five. It was not measured on separate disks.

## Ninety days

`go test ./internal/storage -run XXX -bench NinetyDays -benchtime 5x` prunes one day at a time from a store whose files have a 1,024th of their real size. The manifest keeps its real size,
so the last row divides its bytes by 1,024 times the freed bytes.

| Records in epochs that never end | None | 2% | 10%, after 35 pruned days |
|---|--:|--:|--:|
| Freed per day, MB | 25.6 | 14.7 | 26.1 |
| Log and index written, % of that | 0.4 | 5.2 | 10.9 |
| Manifests written, MB | 30 | 61 | 438 |
| Manifests at the real size, % (extrapolated) | 0.1 | 0.4 | 1.6 |

Shrinking distorts the middle column. A segment has 60 records, so two live ones already exceed 3%, and its one relocated record is padded to a sector. One partition of the real size wrote 2.8 to 3.0%,
the measuring commits included. The last column is at the bound on dead bytes, where a prune must copy the records that never end.

After a prune of everything, the heap fell from 36 MiB to 2. It first measured 5 to 45 MiB. The planner's pointers to deleted runs were the wrong guess: the scrubber held an old manifest while it waited.

## Not reached

A large run whose log is mostly overwritten records is not measured until some of its keys are pruned.
