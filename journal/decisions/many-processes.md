# 600 processes on 32 cores

The goal is 40,000/s with a p99 no worse than plain replication's. The first sections missed it and blamed the CPU; the last one has the real cause. Runs have 4 s of warm-up and 8 s of load, and 16 clients unless stated.

The machine has 800 µs of CPU per certificate at that rate. Plain replication takes 490 to 550 of them. qcmesh takes 540 to 730 when it keeps up:

| Work | µs, one profile |
|---|--:|
| Event loop, with signatures and socket writes | 212 |
| Go's scheduler and its monitor thread | 167 |
| Reading sockets | 88 |
| Log writes and syncs | 56 |

## The generator starves

Nodes use whatever CPU is free, because smaller batches cost more per certificate. An unpinned generator is then a few runnable threads among hundreds.
In the bad state it sent 14,500/s, 13 s late, while the nodes spent 1,600 µs on each. The published runs therefore give each system's generator four cores of its own.

| Option | Rate | p99 ms | CPU µs |
|---|--:|--:|--:|
| None | 33,400 | 3,114 | 732 |
| `SCHED_BATCH` | 39,000 | 332 | 611 |
| 2 ms of timer slack, to slow the monitor thread | 39,200 | 495 | 585 |
| Both | 39,300 | 421 | 541 |
| `SCHED_BATCH` and nice 10 | 38,600 | 414 | 564 |
| Generator on its own cores | 38,000 | 340 | 644 |

Those are single runs. In three alternating pairs, while the hypervisor took several cores, the rate was 15,000, 14,600 and 14,500 without
`SCHED_BATCH`, and 18,300, 22,000 and 19,200 with it. It is now the default from eight nodes per core. Timer slack was not kept, because it
also delays the hand-over of a node's only thread during a sync.

With the generators pinned, three alternating runs gave 665, 660 and 574 ms against 422, 363 and 408.

## 2,000 clients

Their generators need about 180 µs per request, which leaves the nodes too little. At 40,000/s the mesh delivered 15,600/s, or 20,000/s with
the options above combined. At 25,000/s every request was answered, but p99 was 2.7 s, of which 2.3 s was the generators' lag.

That is worse than the 438 ms at 85c3c94. The default of 48 stripes spreads the load over more processes, so fewer merges share a packet, which may be why.

## Key tables

With 48 stripes a node sees about 8,000 keys at 67 certificates a second. Building their tables, with the page faults, took 68 of 120 µs of signature
time. The cache now has at most one table per signature of the node's busiest two seconds. Signatures took 54 µs in a later profile, which had a different load.
This replaced the bound per host that scaling.md describes.

## The disk was the limit

direct-commit.md has the diagnosis and the main fix. The stripe count was not the cause. These single runs have 2,000 clients at 40,000/s in 18
shards on six cores, and the nodes on the other 26. The hypervisor's share varied, so differences under about 100 ms prove little.

| Version | Seconds | p50 ms | p99 ms | CPU µs | RSS MiB |
|---|--:|--:|--:|--:|--:|
| Buffered commits, batches aligned every 80 ms, no hedging | 12 | 329 | 629 | 569 | 64 |
| Direct commits, aligned batches | 12 | 116 | 447 | 553 | 72 |
| Direct commits, one batch in flight, no hedging | 12 | 115 | 381 | 505 | 64 |
| The same with hedging; each later row adds to this | 12 | 173 | 530 | 584 | 76 |
| Long silences hedge later; GC at 33%; half the key tables | 30 | 156 | 1,402 | 534 | 62 |
| Pooled send buffers; each node draws its GC percentage | 30 | 162, 131 | 319, 261 | 538, 527 | 65, 61 |
| No 25 ms tick for other nodes' proofs; a reused ancestor buffer | 30 | 131 | 238 | 502 | 64 |
| A new goroutine after the handshake, whose stack was large | 30 | 131 | 255 | 513 | 56 |

The 1,402 ms came from four seconds in which the generators fell behind, probably for garbage collection: each of 240,000 connections grew its own
buffers. A connection's timer also fired every 50 ms while a request was open. Arming it for the next deadline took that from 22 to 2 µs per request.

In all rows, the coordinator's tick is slower than its earlier 25 ms, because each tick also wakes Go's monitor thread. The kept interval is 100 ms,
which still times out a request before its forwarder does. Its own gain was not measured.

Rejected (`bench/rejected/aligned-batches.patch`):

- **Aligned batches** make a group's five coordinators send together. They did no better than one batch in flight, and would delay an idle mesh.
- **Pinning each node to a core.** Some cores had 30 runnable threads while others idled, but pinning gave no gain in four runs.

Giving each generator its own scheduler group starved the nodes instead: 6,000 to 8,000/s. One generator with 16 clients no longer needs cores of its own.

| p99 ms of each alternating pair since the pooled buffers | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| qcmesh | 238 | 255 | 342 | 262 | 121 | 300 | 263 | 213 |
| Plain replication | 345 | 342 | 330 | 313 | 181 | 294 | 309 | 285 |

In the two pairs that qcmesh lost, the hypervisor took 41 and 44 s of CPU from it, against 18 and 4 s from the reference. **Open:** evidence is slow on
a saturated host. In one early run it took 4 s at the median.
