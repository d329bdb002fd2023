# A partitioned index with range fingerprints

## Problem

The index of a884166 merges its runs without limit, so pruning 1,000 records rewrote all of it, and one damaged run meant reading the whole log.
large-store-design.md replaces it with partitions. That creates a new problem. Ninety days are 1,000 partitions of 2 GiB of log, each with about
2,000 key spaces. Their 2 million summary rows take 128 MB. The old code kept every row in memory, read all of them in Open, and joined all of them
at each flush.

## Where the rows live

Only the chosen option was built. The other figures are calculated.

| Option | Result |
|---|---|
| All rows in memory | 128 MB, and as much read by Open |
| Rows on disk, compressed bounds in memory | About 11 MB. But the fingerprint of a space that never ends takes 1,000 reads, or 2 million for a comparison. |
| One file with all rows, sorted by space | One read per space, but up to 128 MB rewritten per partition, and another kind of file to scrub and repair |
| **One joined table per 16 partitions** | About 340,000 rows. The newest 16 to 31 partitions keep their own tables. |

The joined tables are a pure function of their runs, so their file, `GROUPS`, is only a cache. It is not in the manifest, and damage to it costs a slower Open.
A new key is ruled out by one map of highest rounds. A flush copies only the part of that map that has changed since the last group was formed.

## Ninety days

`go test ./internal/storage -run XXX -bench 'LargeIndex|RebuildPartition'`, one run with `GOMAXPROCS=2`, a warm page cache and a busy machine.
The index has 1,000 partitions with all their rows. The last day's 11 have their full 2.6 million entries, and the others 16,000, so it has 44 million entries,
not 2.6 billion. It has no segments. Full partitions add up to 5 MB of section keys, and no reads. Cold reads were not measured.

| | 2,000 new spaces a day | The same, random rounds | 2,000 spaces that never end |
|---|--:|--:|--:|
| Open and Close, ms | 191 | 215 | 100 |
| Heap, MiB | 31 | 31 | 15 |
| Heap after pruning everything, with the buffers of recent Puts, MiB | 11 | 3 | 11 |
| Lookup of a new key, µs | 0.16 | 23 | 0.08 |
| Lookup of an old key, first reads of footers included, µs | 59 | 70 | 116 |
| Writing and flushing 16,000 keys, ms | 27 | 169 | 31 |
| Listing all spaces, ms | 22 | 24 | 3 |
| Scanning one space, ms | 0.19 | 0.22 | 15 |
| Both sides of a comparison with one differing key in each of 2,000 spaces, s | 0.59 | 1.9 | 0.62 |

An old key costs a filter read in each partition of its group that has its space, 6 to 8 on average, and two more reads.
Rebuilding the run of a 2 GB partition, with 131,072 entries in memory at a time, took 4.4 s.

## Against a884166 and Pebble

`go run ./storage/index -batch 1024 -records 1000000` in bench/, with `GOMAXPROCS=4`: three alternating runs. storage-index.md describes the workloads and
Pebble's settings. The benchmark sets no `GetTimes`, so a node also pays for decoding each record once, off the event loop.

CPU µs per record:

| Index | Write only | Full | Write only, random rounds |
|---|---|---|---|
| a884166 | 2.19, 2.63, 2.35 | 3.97, 4.27, 4.05 | 7.87, 7.25, 7.86 |
| **Partitions** (chosen) | 2.78, 3.18, 2.92 | 4.35, 4.65, 4.33 | 8.19, 7.06, 7.64 |
| Pebble | 11.2, 12.0, 10.9 | 27.4, 27.8, 27.0 | 15.7, 14.2, 15.2 |

Event loop ms per 1,024 records, p50:

| Index | Write only | Full | Write only, random rounds |
|---|---|---|---|
| a884166 | 0.87, 0.93, 0.93 | 2.61, 2.61, 2.73 | 6.39, 6.15, 6.35 |
| **Partitions** | 0.90, 0.96, 0.97 | 2.52, 2.61, 2.46 | 5.52, 4.74, 5.20 |
| Pebble | 8.77, 9.54, 8.18 | 26.0, 26.5, 25.3 | 12.9, 10.5, 12.2 |

Peak RSS with the full workload was 107 to 115 MiB, 110 to 112, and 102 to 106. A Get of any earlier key took 7.4 to 8.4 µs, 7.2 to 8.3, and 9.3 to 11.8.

With rising rounds, partitions cost 0.3 to 0.6 µs more per record than a884166. The flusher hashes each entry, and reads the records back from the page cache for their
times, which keeps that work out of Put. A flush, a rebuild and a conversion are then one piece of code. The write-only loop was 3 to 5% slower in each pair; the cause was not
found. Pebble costs two to six times the CPU, and has neither range sums nor files that a part of the log can rebuild.

A million records fill no partition, so the full workload also ran with `-records 6000000`, which closes two. These figures are of the second 3 million records, in three
alternating runs on tmpfs, at a load average of 60 to 110:

| Index | CPU µs per record | Event loop ms per 1,024 records, p50 | Get of any earlier key, p50 µs | Peak RSS, MiB |
|---|---|---|---|---|
| a884166 | 4.25, 3.98, 3.13 | 2.36, 2.48, 2.33 | 9.6, 8.5, 10.5 | 126 to 131 |
| **Partitions** | 4.11, 4.83, 4.61 | 2.21, 2.47, 3.01 | 10.1, 9.1, 11.0 | 134 |
| Pebble | 33.3, 37.8, 31.9 | 29.9, 37.4, 35.7 | 15.2, 20.0, 16.5 | 127 to 139 |

Pebble's pruning was not measured. Of the index of a884166 only the reader remains, for the conversion. Pebble is only in bench/.

## What was wrong

- **A rebuilt run does not always equal the lost one.** If pruning has deleted one of its segments, it lacks entries that later deltas subtract. A key that was relocated
  then adds 0 to the sum, and a peer without that key would see no difference. Each run now records its sum and the oldest position that its deltas refer to, and
  `correctDeltas` rewrites a later run against the rebuilt one.
- **The first `SplitSpan` located a space in every run** before it chose its boundaries. For spaces that never end the comparison took 5.5 s. Taking the lowest key of
  a small group as a boundary made it 0.62 s.
- **Open first measured 0.8 s.** The benchmark's store has almost no log, so Open verified all its runs.

## Random rounds in a space that never ends

No bound excludes a partition, so a lookup read one filter block in each, and the flusher repeated that search. With 1,000 partitions a new key took 4 ms when first measured.
a884166 needs one read for each of its far fewer runs. Only the last option was built.

| Option | Result |
|---|---|
| A filter of all keys in memory | 4 GB for 2.6 billion keys |
| Merge such spaces without a limit, as a884166 does | Pruning and repair would again rewrite or rebuild the whole index. |
| Filters on disk for 4, 16, 64 and 256 partitions | About 10 reads. But a prune that rewrites one run would make the store read 26 GB of index for the largest filter. |
| **One filter on disk per group of 16** | 61 reads, and one for each of the 16 to 31 newest partitions. The file has 1.6 bytes per key, and its memory is 12 bytes per 8,192 keys. |

Which groups need a filter? A rule on the bounds of their spaces cannot tell random rounds from rising ones with a few re-checks. So each group counts the reads of
searches that found nothing, and gets its filter once they have cost about as much as writing it. Rising rounds then cause no work and no file.

The file's name and checksums depend on the salts of the group's runs, so a filter cannot outlive their content. A block that does not verify drops the filter, and the misses write it again.

`BenchmarkLargeIndex/endless_random`, in three alternating runs with `GOMAXPROCS=2`, on tmpfs, at a load average of 30 to 50:

| | Without filters | With filters |
|---|---|---|
| Lookup of a new key, ms | 1.9, 2.8, 5.1 | 0.18, 0.29, 0.21 |
| Lookup of an old key, ms | 0.68, 0.69, 1.8 | 0.12, 0.11, 0.12 |
| Writing and flushing 16,000 keys, s | 2.4, 3.3, 4.3 | 1.3, 1.0, 1.7 |
| Heap, MiB | 15 to 18 | 13 to 18 |

Writing the filters of 15.6 million entries took 2.8 to 3.4 s, so a full group should take about 9 s of CPU. The flush gains least. Its sorted keys shared the leaves of the benchmark's
shrunken partitions, which full ones would not allow.

## Not reached

The cost of a random round still grows with the store, by one read per 32 GiB of log. `GetCached` stops after 32 reads, so such a search leaves the event loop. Range fingerprints of
such a space gain nothing from the filters. Memory follows the number of spaces in use at once: 180,000 of them in every partition would take about 900 MB.
