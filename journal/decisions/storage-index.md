# Storage index

## Problem

Every new certificate is a lookup miss and a 700-byte insert at five owners. Earlier prototypes
measured 64 µs per record with the values in Pebble, and 3 µs with a log and a Go map whose memory
grows without bound. The goal was 2 µs with memory that does not follow history.

## Method

`go run ./storage/index -batch 1024` in bench/, with `GOMAXPROCS=4`, on a 32-vCPU AMD virtual machine
with ext4 on one virtio disk. 2,000 Zipf spaces; rounds reversed in groups of 8. *Write only* is the
miss and the insert. *Full* adds, per record, four summary scans, four fingerprint lookups 0.1 to 1 s
later, 0.1 re-reads and 0.02 rewrites. CPU is that of the whole process, generator and kernel included.

**The machine was busy with other work in every run** (load average 25 to 490). Two sets of runs of
one binary ranged from 3.5 to 6.8 µs, so only alternating runs are compared. All figures predate the
retention of recent values (storage-commit.md).

## Designs

CPU µs per record, 1 million keys, three alternating runs:

| Design | Write only | Full | Write only, random rounds (one run) |
|---|---|---|---|
| Log without an index (lower bound) | 1.10, 1.15, 1.16 | | |
| **Log and sorted runs** (chosen) | 2.28, 2.20, 2.16 | 3.53, 3.80, 3.47 | 5.5 |
| Log and Pebble as the index | 10.5, 10.5, 10.3 | 25.6, 25.2, 25.5 | 14.3 |

Pebble ran without its own log or compression, with Bloom filters, 16 MiB memtables and a 48 MiB
cache, and did no scans. Peak RSS was similar (81 to 107 MiB against 82 to 94; 35 without an index).
Most of its cost falls on the event loop: 23 ms per 1,024 full records against 2.3 ms.
Pebble behind the product's in-memory table was not tried.

Per-space round blocks were not built, because sparse or random rounds would need a second structure.
The runs get the same benefit from the highest round of each space: a miss above it reads nothing.

## Growing history

One run of the full workload, per 3 million keys:

| Keys | CPU µs per record | Peak RSS MiB | Get of any earlier key, p50 µs |
|---|---|---|---|
| 3 million | 3.71 | 88.9 | 10.3 |
| 15 million | 4.03 | 96.8 | 11.4 |
| 24 million (worst CPU) | 4.45 | 98.5 | 9.9 |
| 30 million | 3.79 | 98.8 | 12.6 |

Open then took 21 ms, after a clean Close and with a warm page cache. The disk held 780 bytes per key.

A store alone in a process added 0.1 MiB of anonymous RSS when idle. At about 400 records a second
it added 1.2 MiB after 10,000 records and 6.0 MiB after 70,000, garbage included (default `GOGC`).

## The in-memory table

The first version chained the entries of a bucket from newer to older. Its lookups were 27% of the
profile. The second uses linear probing ordered by age, with a 12-bit tag in
each slot, so a miss reads no entry. In both, eviction does not touch the table and growth rehashes nothing.

| Table | CPU µs per record | Loop ms per 1,024 records, p50 |
|---|---|---|
| Chains (commit 50acde2) | 4.47, 4.52, 4.34 | 2.93, 2.96, 2.81 |
| Age-ordered probing | 4.04, 3.51, 4.04 | 2.34, 2.07, 2.39 |

## A flush that nobody needed

`TestPruneRemovesSegmentsBeforeItCopiesTheIndex` failed once in CI with `ENOSPC`. Alone it passed 3,000
times; 48 concurrent copies on 32 cores failed 11,280 of 48,000 runs. The first guess was a merge. The
stack of all 544 sampled failures was the flusher's: pruning signalled it although every entry was
already in a run, and if it was scheduled late, it found the relocated records and wrote a run before
any segment was freed. A request now carries its sequence number, and the flusher skips one that is
satisfied. The unchanged test then passed 240,000 of 240,000 runs.

## Not reached or not measured

- The full workload costs 3.5 to 3.8 µs, not 2. GetFingerprint was not timed alone.
- Flushes, merges and rotation hold no lock of the event loop during I/O, but the 1 ms stall limit
  is unconfirmed: on this machine even the log without an index had loop delays of 4 to 8 ms.
- Random rounds cost one filter read per run, and the number of runs grows with the logarithm of
  history. The full workload took 16 µs per record at 3 million random keys (chains, batch 256).
- The merge ratio of 3, which rewrites an entry once per fourfold growth, was not tuned.
