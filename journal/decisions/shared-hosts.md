# Verifiers that share a host

## Problem

With fewer than two CPUs for each verifier of a host, each had one Go processor. 60 verifiers on 32 vCPUs had a p99 of 78 to 250 ms at 40,000 certificates a second.

An execution trace of one such verifier showed what held its processor while the event loop could have run:

| Goroutine | Longest stall, ms |
|---|--:|
| An index flush: decoding 16,000 records, with reads from the page cache that never release the processor | 17, after 12 |
| A checkpoint: `pwrite` and `sync_file_range`, until the runtime's monitor thread took the processor away | 13 |
| Comparing summaries, beside a collection | 10 |
| `fsync` of an evidence file | 4 |

## Two more processors for background work

A verifier with one thread now has three processors, unless its host has fewer CPUs than verifiers. Its budgets, its handshake permits and its rule not to offload still follow the one thread. So the kernel, which preempts
within a millisecond or two, divides the CPU between the loop and the background work.

The alternative was to divide each job into short slices. That does not cover system calls, collections or handshakes, and [paced flushes](tail-latency.md#60-and-600-verifiers) had failed before.

The runs of the next two tables are on six vCPUs of a shared machine, with the generator, 5 s each, and alternate. CPU is in µs per certificate.

| Load | One processor: p99 ms; CPU | Three |
|---|---|---|
| Four of six owners, 3,000/s from 1,500 clients, on a tmpfs | 10.0, 18.5, 11.2, 24.9, 20.4; 467 to 553 | 7.5, 6.0, 7.2, 7.7, 7.5; 493 to 568 |
| The same at 4,000/s from 2,000 clients, on a disk that other work kept busy | 18.7, 14.1, 24.4, 23.1, 15.1; 347 to 399 | 10.4, 11.0, 36.4, 52.2, 35.5; 368 to 382 |
| 12 verifiers at 7,500/s, which fills the CPUs | 12.6, 14.8, 14.4; 407 to 410 | 17.7, 15.1, 15.1; 407 to 436 |
| 96 verifiers at 3,000/s; 75 to 79 MiB each in both | 211, 227; 1,613, 1,438 | 311, 128; 1,531, 1,562 |

The gain is for a group that needs every remaining owner, as after the loss of a site. With six owners, the fastest four already hide most stalls. In the second row's three slow runs,
the hypervisor withheld 3 to 12 times more than in the other runs of three processors. Two processors gained less than three.

## A longer read interval on a busy host

A verifier commits as often as its disk allows, so small batches consume whatever CPU is free, and every thread then waits for a CPU. The [read interval](read-interval.md) applied
only during a commit, because on an idle host anything more only adds latency, and slows callers that wait for each answer.

While it stores over 1,000 records a second, a verifier now reads `/proc/stat` twice a second, for the CPUs that it may use. Time that the hypervisor withholds counts as busy. From
40% to 80% of utilization, the interval between all reads rises quadratically from 0 to the time in which 32 records are expected, and at most 8 ms. Without `/proc/stat` nothing changes.

| 12 verifiers at 7,500/s, without IFMA | CPU | Commits per certificate | p50 ms | p99 ms |
|---|---|--:|---|---|
| Only during a commit | 407, 436, 421 | 1.3 | 3.6, 3.3, 3.3 | 17.7, 15.1, 15.1 |
| Always, 8 records | 387, 398, 409 | 0.8 | 3.5, 5.0, 4.0 | 13.3, 16.4, 22.8 |
| Always, 16 records | 318, 338, 338 | 0.55 | 4.1, 4.8, 4.8 | 12.1, 11.5, 12.6 |

An interval that follows the loop's own utilization needs no file, but would halve the rate of 16 to 64 waiting callers on an idle host. It was not built.

## 60 verifiers at 40,000 a second

`qcmesh up --nodes 60` and `qcmesh load --rate 40000 --duration 5s --warm-up 3s` on 32 vCPUs without IFMA and one disk. Four alternating rounds, in which the hypervisor
withheld 2 to 10%, 1 to 2%, under 1% and under 0.1% of the CPU time. The interval rose linearly in these.

| Processors | Interval at 80% | p99 ms | CPU |
|--:|---|---|---|
| 1 | None | 1,712; 62; 55; 60 | 372 to 393 |
| 3 | None | 132, 99, 155, 63 | 385 to 417 |
| 1 | 16 records | 82, 41, 52, 37 | 363 to 369 |
| 3 | 16 records | 150, 96, 61, 93 | 370 to 397 |
| 3 | 32 records | 52, 62, 29, 33 | 331 to 342 |

So the interval is the gain here, and further processors are a loss when the CPUs are full. The kept design, one processor and 32 records, then alternated with the same build without the interval.
The hypervisor withheld 0.6 to 5%. An earlier comparison, during which it withheld 25 to 58%, had a p99 of 2 to 11 s with every variant.

| | p50 ms | p99 ms | CPU | Generator's CPU |
|---|---|---|---|---|
| No interval | 19 to 50 | 437, 262, 74, 88, 97, 74 | 370 to 407 | 247 to 262 |
| **Kept** | 12 to 18 | 33, 40, 42, 60, 46, 36 | 334 to 343 | 277 to 289 |

Six verifiers at 3,000/s leave that machine idle, and did not change: p99 was 3.4, 3.9 and 3.9 ms before, and 3.8, 4.2 and 3.4 after.

## Wrong guesses

- *Index flushes cause the tail of the 60 verifiers.* They do stall a loop, but removing those stalls made the tail worse.
- *Offloading from 60% of utilization raised the tail.* Verifiers with one thread never offload. 2d552aea, which precedes that rule, had 200, 83 and 73 ms, alternating with 54, 70 and 35 ms of a later commit.
- *The CPUs are the limit of the 60 verifiers.* Their one disk is too. It completed 52,000 writes and flushes and 630 MB a second, so a commit took 3.3 ms. ext4 without a journal
  writes the inode in each commit, which makes three requests. When the hypervisor withheld 7 to 11% of the CPU time, the disk fell to 23,000 to 28,000, and p99 rose to 85 to 128 ms.
