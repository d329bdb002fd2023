# A partitioned index

## Problem

Ninety days are 4.4 billion decisions and 3.5 TB per verifier. The index merged its runs without limit, so a prune rewrote all of it, and any damage meant
reading the whole log. Every segment stayed open, which is 55,000 descriptors. With 8 million decisions, a retention run with nothing to prune took 303 s.

Commit b5f7457 had solved this on an earlier commit path, and was never released. Its own `journal/` has the measurements that are attributed to it here.
This design takes its partitions, file pool, prune planner and group filters. [Large stores, measured](large-store-measurements.md) has the results.

## Design

A run indexes one range of the log, and is merged only until that range reaches 16 GiB. Its footer has a row per key space, with the rounds, the number of
entries and the times of the marks. Segments grow to 512 MiB. That gives about 220 runs and 7,600 segments, an eighth of what b5f7457 would have.

> An entry counts only while the log has its record. It leaves its run only after that, or in a merge with a newer entry of its key.

That one rule covers pruning, damage and merges. It has one race: a lookup misses the recent index, and the record is then relocated and its segment deleted.
So a lookup requires the same manifest before and after it reads the recent index. `TestLookupDuringARelocationFindsTheRecord` fails without that.

## What was left out of b5f7457

These were decided on paper. That commit has the code of each.

| Part | Why not |
|---|---|
| Sums of hashes per range | Only its comparison by range used them. They cost 8 bytes per key and a second lookup per flushed key, and each rebuilt run forced a correction of later ones. Early votes need only the highest round of each space, which `ListSpaces` has. A comparison by range would need a new run format. |
| Tombstones for lost keys | They kept those sums exact. A repair here fetches the lost keys by name. See [local-repair.md](local-repair.md). |
| One joined table per 16 partitions, and its cache file | With an eighth of the partitions, all rows take 35 MB. A table per run also sends an old key straight to its run. |
| A copy of the manifest | Without the manifest the losses have no names, so the node compares its whole log with its peers anyway. |
| A stored scrub cursor | It ordered files by salt, which consecutive segments now share. The order is random in each pass. |
| Fixed segment sizes | A prune may need a segment's worth of free space, which the node reserves. 512 MiB would be too much for a small store, so a segment is a 64th of the log. |

## Two reads for an old key

A filter, a fence block, a leaf and the record are four reads. Fences in memory would take 825 MB. Instead, the first run that covers the key is read
at the rank that evenly spaced rounds would give it, between the neighboring section keys, which are in memory. A group has a random share of an epoch's
consecutive rounds, so the error within a section is about 45 entries, and four leaves cover it. A miss falls back to the filter, so the guess decides nothing.
It is skipped if the rounds are more than 256 apart on average, which excludes random rounds, an enormous round, and timestamps.

## Random rounds, and one enormous round

One enormous round defeats the frontier of its space, but only its own run's bounds cover later keys: one read.

With random rounds in an epoch that never ends, no bound excludes a partition.

| Option | Result |
|---|---|
| A filter of all keys in memory | 7 GB |
| Merge such spaces without a limit | Pruning and repair would again concern the whole index. |
| **One filter on disk per 256 GiB of log** | 1.6 bytes per key. It is written once the group's misses have cost as much as writing it, so rising rounds cause no file. |

Groups are fixed by log position, so they need no stored state, and pruning the oldest changes no other. A filter is named by a hash of its runs, and a block that does not verify drops it.
The first version omitted the keys whose records were gone. A store that returns to its fork point forgets its holes, and the filter would then have hidden damage as an absent key.

## Conversion

The leaves did not change, so runs of formats 2 to 4 answer lookups. They lack ranges and times, so the compactor indexes their log again, one partition at a time,
and deletes them with the last. It waits for free space, and treats a full disk as a reason to wait, because a failure would stop a working node at every start.
It also waits while the store has a fork point, which needs those runs.

## Not reached

- A random round costs one more read per 256 GiB of log, and those reads need 7 GB of page cache at 90 days.
- Memory follows the rows. If 180,000 epochs were all in use in every partition, they would take 2.5 GB.
- A decision still takes 810 bytes. The index has 34 of them, and the rest is the record.
- The compactor merges a partition, or writes a filter, in one step, during which small runs accumulate.
