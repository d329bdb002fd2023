# Copies by range comparison

large-store-design.md has the problem and the safety argument. This entry has the choices made while building `protocol/antientropy`.

## Choices

| Question | Choice | Dropped, on paper |
|---|---|---|
| When to compare | From 256 MiB of log to scan | 64 MiB: a saturated peer writes that between two ordinary copies. |
| The cursor after a selected scan | The end of the first comparison | The scan's end, which `MinEnd` may have raised past unselected keys. It is now a mutant. |
| An interrupted copy | Compare again, and keep the scan position | Start over: without fingerprints, during a conversion, each timeout would lose all progress. |
| Continuous relocation | The server follows `MinEnd` within one request. A fetch raises it only if a record is gone. | Report the relocation end in every reply, as before: a long pruning pass moves it in every round trip. |
| A slow source | Measure the lease holder every 2 s, and move to a peer that is expected to be twice as fast | Round robin: each move costs a comparison, and the slow peer still gets a quarter of the time. |
| Scattered differences | At 16,384 spans, stop splitting and scan what is left | Unbounded splitting, whose memory follows the store. |
| One source at 20 ms | Up to 14 MiB requested or unsynced, in fetches of 256 KiB. The window doubles while replies take under 125 ms. | Two fetches of 1,024 records, which allow 80 MB/s. |

## Measurements

Everything ran on one virtual machine with 32 cores and one disk, beside other jobs (load average 6 to 40). Differences below 15% are noise.

### Comparison

`BenchmarkFourComparisons` has 180,000 spaces and 2.4 million keys. The last two rounds of 2,000 spaces differ, and the round trip is 20 ms.

| Parts per split | Keys in a leaf | Four copies, s | MB sent |
|--:|--:|---|--:|
| 16 | 64 | 1.94, 1.75 | 19.5 |
| 16 | 16 | 1.63 | 8.4 |
| 8 | 16 | 1.33 | 9.0 |
| 8 (chosen) | 32 | 1.54, 1.20, 1.30 | 7.4 to 8.8 |

Round trips were the expected limit, but index reads are. In the third row, `SplitSpan` took 0.96 s of CPU and `SummarizeSpans` 0.44 s. A store answers one such query
at a time, and the benchmark's four peers share one store, so separate machines should be faster. A store of 2 TB needs about three more levels, and was not measured.

### Refill

The limit is the disk: `dd conv=fdatasync` wrote 291 and 251 MB/s. Five verifiers with four threads each held 1.0 to 1.1 GB, with TLS and fsync, at 2,000 certificates
a second. The versions alternated. Both vote during the refill.

| Version | Refill, MB/s | Next start of the whole group, s |
|---|---|---|
| Scan all four logs, and fetch disjoint keys | 79, 65, 80 | 10.1, 11.0, 11.0 |
| Compare, and fetch from one peer | 144, 165, 154 | 0.26, 0.35, 0.52 |
| The same, without recording the lease holder's open keys | 124, 147, 167 | 0.34, 0.39, 0.40 |

The second row is 50 to 65% of the disk. Its comparison, lease and larger window were not measured apart. The third row was a wrong guess: the map of open keys was a seventh
of the receiver's event loop in a profile, but skipping it gained nothing measurable, so it was reverted. That loop was about 85% busy: two fifths receiving and decrypting, two fifths joining.

The machine cannot delay packets, so `BenchmarkRefill` delays messages in one process, with real stores and without TLS or votes. It gave 173, 195 and 214 MB/s at 2 ms, and 162, 181 and 171 at 20 ms.

### The latency of other requests

The group's p99 first rose from 2-5 ms to 7-11 ms during a refill. The guess was the receiver's writeback, in front of the other nodes' syncs. Timing each owner's votes in the client, with
`largestore --decisions 2000000` and stores on the disk or on tmpfs, showed two other causes. The machine had a load average of 15 to 60, so only large differences count.

| Change | Measured | Before | After |
|---|---|---|---|
| Request only what is in transit, half as much again, and 1 MiB | p99 of the source's votes, ms, with the four peers on tmpfs | 73, 68 | 7.7, 9.9 |
| The same | `BenchmarkRefill` at 20 ms, MB/s | 179, 193, 203 | 157, 188, 197 |
| No kernel readahead, which is 8 MiB on this machine | The group's p99 over that of the preceding baseline, all on one disk | 2.0, 3.4, 3.5 | 0.8, 1.2, 1.8 |
| The same | Refill, MB/s, in those runs | 62, 129, 119 | 57, 84, 119 |

The receiver is the bottleneck, so its window grew until 14 MiB waited at the source. The group then needed all three other owners. A bound of 1 MiB beyond the records in transit, without the
extra half, cost a fifth of the throughput at 20 ms. The readahead showed when the receiver was on tmpfs and the three uninvolved owners still slowed down: the source's reads delayed their syncs.
Those three pairs ran with baselines of 9 to 47 ms. In a quieter minute, the version without readahead had 1.5 and 1.9 times a baseline of 5.1 ms, at 222 and 208 MB/s.

Bounding the receiver's unsynced records to 2 MiB changed no p99 measurably. A bound of 8 MiB stays, because one open fetch could otherwise take a slow disk to the backlog at which a node stops voting.

### Readahead

Turning readahead off for all files was rejected (bench/rejected/no-readahead.patch), because every sequential reader then waits for each 256 KiB. `BenchmarkColdReads` reads 512 MiB
with an empty page cache. These are milliseconds in three alternating runs, at a load average of 60 to 85. The scrub reads with `O_DIRECT`, so no variant affects it.

| Readahead | Verification in Open | Conversion | Merge | Mark scan of all spaces | Of a tenth |
|---|---|---|---|---|---|
| The kernel's | 471, 549, 1,390 | 925, 2,074, 2,600 | 53, 106, 59 | 1,125, 1,873, 1,988 | 259, 540, 578 |
| None | 2,099, 2,236, 2,640 | 3,650, 3,460, 3,972 | 335, 196, 431 | 4,114, 3,568, 2,734 | 617, 503, 372 |
| 1 MiB after each read of 32 KiB or more | 1,098, 742, 1,962 | 2,426, 1,438, 2,289 | 78, 84, 187 | 2,289, 1,407, 2,168 | 1,482, 1,104, 970 |

So only the scan of a copy changed. It requests its read and the next 1 MiB with `FADV_WILLNEED`. It then meets no missing page, and the kernel starts no readahead of its own.
To measure that, one thread wrote 4 KiB per millisecond with `O_DIRECT` and `O_DSYNC`, like a journal, while a store served 256 MiB of cold log. Nine alternating runs, at a load average of about 50:

| | p99 of those writes, ms, with the scan at 200 MB/s | Median ratio to the first row | Unthrottled scan, median MB/s |
|---|---|--:|--:|
| No scan | 3.3, 4.9, 3.4, 4.2, 1.3, 0.6, 1.0, 1.3, 4.1 | | |
| The kernel's readahead | 10.4, 9.2, 5.7, 9.2, 5.6, 4.0, 4.4, 4.7, 8.4 | 3.2 (worst 6.7) | 980 |
| **1 MiB** (chosen) | 4.1, 4.7, 4.0, 4.8, 0.9, 0.8, 0.7, 1.8, 5.4 | 1.2 (worst 1.4) | 680 |

A receiver takes about 220 MB/s, so the slower scan does not limit a refill. A mark scan keeps the kernel's readahead: it would lose speed, and its p99 was not measured.
The same thread saw a median p99 of 3.5, 4.1 and 6.8 ms beside appends of 200 MB/s that were synced every 256 KiB, 1 MiB and 4 MiB, so a receiver's large commits can delay a shared disk too.

**Open:** the gain is measured at the device only. With `largestore`, the overloaded machine gave baselines of 9 to 1,050 ms and refills of 30 to 128 MB/s, which decide nothing.
On a quiet machine the refill was 0.26 to 0.45 of the disk's speed. The receiver's profile has no dominant cost, and its own votes take about 7 ms.

## Two copies that never ended

A later review found no history with a wrong cursor, but two livelocks.

**A slow link.** A process test of a restore failed at 20 kB/s per connection, and was first given 70 kB/s. The fault was the copier's. Its smallest window was 128 records and
1,024 summaries, about 90 kB, and it resent each request every 250 ms until the first reply. The peer answered every duplicate, so the link's queue grew faster than it drained.
Fences and pages of highest rounds then waited behind that queue and timed out too. The smallest window is now 16 records, and each resend doubles its interval. The two were not measured apart.
At 20 kB/s the test had still not finished after 30 s; it now took 4.5 to 7.1 s in four runs, and 10.8 s in the one that built the binary. A new copy pays three more round trips to reach the old window.

**An expensive split.** This one was found by reading. A span of whole spaces costs no read, and a span of random rounds costs several in every partition. The window grows on the first kind,
so a request for the second kind could outlast its timeout, which discards the comparison. The next comparison would repeat those steps. The requester cannot know the cost, so the server
now stops after 250 ms and sends the spans that it has. A scan does the same.

## The simulator

It now checks each saved cursor against the peer's log, which exposes most mutants of the copy in a few hundred schedules. Three needed scenarios: a record that changes while the join reads
it, a second comparison after a relocation, and a slow lease holder. The first scenario for the last one lost replies, so the copy timed out, and it passed without the rule.
