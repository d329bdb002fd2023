# Growing history and a changing fleet

Does a group behave the same with 30 million decisions as with 3 million, and can it be repaired, pruned and changed under load?

## Setup

Five verifiers and the load generators ran on separate virtual machines: 8 AMD EPYC cores, 32 GiB of memory and 25 GB of free disk
each, at least 2 ms apart. TLS and fsync were on. The network is tunnelled, and speeds vary between machines and runs.

- Disk: 244 MB/s (`dd bs=4M count=1500 conv=fdatasync`, once, on a sixth machine of the same type).
- Plain TCP into the refilled node: 190 MB/s from one peer. From four: 476 MB/s in the large group, 191 MB/s in a second, small group.

```sh
qcmesh init --nodes 5 --hosts hosts.txt
qcmesh node --id node-N
# Fill: ten times on each of three machines (66,000/s together; p99 15 to 28 ms, no trend).
qcmesh load --signers 200 --committees 20 --rate 22000 --duration 40s --clients 2 --conflict-rate 0 --recheck-share 0
# Probe. Restarts and refills ran under the same load with a longer duration.
qcmesh load --signers 200 --committees 20 --rate 5000 --duration 10s --json
```

No completed load run reported a violation or an unresolved request.

## Ten times the history

| | 3.1 million | 30.2 million |
|---|---|---|
| p99, ms | 16.5, 18.4, 16.5 | 14.3, 14.9, 14.8 |
| Disk per node | 2.29 GB, 740 bytes per decision | 22.6 GB, 748 bytes per decision |
| Mean RSS, MiB, same processes | 124 (just after filling), 88, 90 | 231, 219, 220 |
| Mean RSS, MiB, similar registries, after a restart | 124, 134, 125 | 117, 139, 130 |
| SIGKILL, 10 s away, start to `/readyz`, s (before the changes below) | 1.05, 0.83, 0.91 | 1.71, 1.44, 1.47 |
| The same with similar registries, after the changes to the copy | 1.20, 1.29, 1.15 (4.5 million) | see "Restart soon after a refill" |

The same processes grew 2.4 times. Every load run registers thousands of lineage IDs, even with 200 signers, and a heap profile
attributed 49 of 78 live MB to the registry and no large item to the history. As a control, the small group got a similar registry
(54 against 50 MB), and both groups were restarted and probed: RSS was within 6%. The control does not cover memory that only a
long-running process retains; the live heap was 78 MB before the restart and 58 MB after it, mostly a difference in network buffers.

At the end, a second digest for the very first key was refused in 59 ms, with the first digest listed and all seven signers quarantined.

## Refilling an empty disk

The copy allowed one fetch of 1,024 records at a time over all peers, so round trips bounded it. The versions below ran alternately on
the small group, at 5,000/s, with disk growth measured over 10 s. Each row adds one change. Normal p99 was 13 to 15 ms.

| Change | MB/s | Client p99, ms |
|---|---|---|
| None | 35, 32, 28 | 19, 21, 26 |
| Fetch disjoint keys from all peers at once | 92, 101, 104 | 24, 23, 15 |
| Scan during a fetch, and compare off the event loop | 102, 104, 111 | 18, 23, 26 |
| 16,384 summaries per scan instead of 4,096 | 111, 118, 118 | 28, 43, 26 |
| Clients avoid a verifier that forwarded their request | 114, 121, 123 | 19, 18, 14 |

Earlier single runs of whole refills gave 73 to 93, 75 and 113 MB/s for rows two to four.

- After a refill, every peer compares the new log from its start, and each old key costs index reads. On the event loop that held p99 at
  50 to 55 ms (47 to 85 in another run). Off the loop it is 14 to 18 ms.
- The faster copy fills the recovering node's network link, and clients still sent it requests to forward. Hence the last row.
- The first draft of the parallel fetch dropped the summaries that waited for another peer's fetch, which could lose an acceptance.
  The simulator's tests passed; a review found it. `TestCopyComparesKeyThatAnotherCopyWasFetching` and a mutant now cover it.

Whole refills of the large group, at 2,000/s, where normal p99 is 10 to 14 ms:

| Run | Size, time | Rate (share of the disk limit) | Typical p99 of a second | Seconds just after activation |
|---|---|---|---|---|
| Rows one to four | 22.6 GB, 154 s | 147 MB/s (60%) | 20 to 27 ms | 96, 126, 143, 46 ms |
| All rows, and 256 records per fetch once active | 23.0 GB, 163 s | 142 MB/s (58%) | 12 to 20 ms, worst 53 | 27, 29, 28, 27 ms |
| The same, peers' page caches emptied first | 23.8 GB, 188 s | 126 MB/s (52%) | 14 to 21 ms, worst 66 | 36 to 46 ms for 5 s |

The smaller fetch was not measured apart from the last row. **Open:** in the third run, p99 reached 471 ms in the first 22 s after
the caches were emptied, starting before the refill did. The likely cause, not confirmed, is that merges read the index on the event loop.

## Restart soon after a refill

For minutes after a refill, some pairs of nodes have not finished comparing their logs. Recovery took the first three peers that
answered and needed all three, so a restart could wait for a comparison of the whole history.

| Recovery | Start to ready after 10 s away, s |
|---|---|
| The first three peers | 1.28, 7.4 (until the slow peer was killed), over 25 (abandoned) |
| Wait 10 ms for the fourth, fence all, finish with any three copies | 1.57, 1.33, 1.27, 1.42, 1.26, and 18 (presumably a late fourth answer) |
| Start with three; repeat the attempt once with all four if the fourth answers; finish with any three | 1.35, 1.32, 1.48, 1.29, 1.12, 1.24, 1.36, 1.24, 1.18 |

The last option adds no wait when a peer is down. A late peer cannot simply join the set, because all reservations must precede all
fences. **Open:** a cold start needs all four peers. One took 29 s, five minutes after a refill and during the prune below.

## Pruning

Sealing and pruning every second committee of the small group, at 5,000/s, took its disks from 3.4 to 1.6 GB, at about 50 MB/s,
because every segment had live records to relocate. The p99 of a second went from 8-11 to 10-20 ms.

Pruning everything in the large group, with 0.4 to 1 GB free, **stopped the group**. The file was stored as two updates. The pass for the first
began by copying the index, which did not fit; four nodes failed with `ENOSPC`, reopened and tried again forever. The fifth freed only
about 40 MB/s, since it relocated records that the second update had already pruned.

Now a pass only reads the index to choose segments, copies it last, and starts over when a newer range arrives. On the same disks, one with
20 MB free, all five nodes went from 21-25.6 GB to about 0.1 GB in 30 to 40 s. The two changes were not measured apart, and client
latency was not measured, because the group was in its cold start. A pruned key was then refused as sealed, with `historyIncomplete`.
A pass still needs room for the live records of one segment. `TestPruneFreesDiskAndOldDisksDoNotRestoreKeys` covers old and empty disks.

## Fleet changes under load

Ten nodes, growing to 15, shared one of the machines with three `qcmesh load --audit --history FILE` runs: 5,000/s throughout, 2,000/s
from the activation and 1,000/s from the drain. Each run checked 1.1 million requests, with no violation and none unresolved.
Runs 1 to 3 preceded the changes to the copy. Times are in seconds, until all nodes were ready.

| Step | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `topology add --nodes 5`, start, `topology activate` | 1.3 | 1.1 | 1.3 | 0.8 |
| SIGKILL, `topology replace node-7 --host` another address | 1.5 | 1.2 | 1.6 | 0.8 |
| SIGKILL three registry owners, replace `node-0`, start all three | 3.5 | 3.2 | 2.6 | 1.6 |
| `topology drain 1` | 0.6 | 0.6 | 0.7 | 0.7 |
| Rolling restart of 15 nodes with `status --safe-to-stop` | 9.7 | 11.5 | 12.0 | 8.5 |
| p99 of the load that spans only the rolling restart, ms | 48 | 54 | 65 | 45 |
| p99 of the load that includes group 0's outage, ms | 1,962 | 1,358 | 1,344 | 1,168 |

`TestTopologyChangesAndRollingRestartUnderLoad` repeats these steps at a small scale.

## Repeated with a small registry, at 3139a02

`--signers 11 --committees 20` adds only hundreds of lineage IDs per run, so the same processes could be compared without a restart. Three generators
filled at 75,000/s. Each set of probes began 100 s after a fill.

| | 3.6 million | 30 million |
|---|---|---|
| p99 ms at 5,000/s | 59.9, 12.7, 13.3 | 27.5, 18.8, 17.7 |
| Mean RSS MiB | 91, 91, 91 | 149, 132, 133 |
| Mean RSS MiB while filling | 157 | 201 |
| Ready after 10 s away, s | 0.55, 0.50 | 0.51, 0.49 |

**Neither RSS nor p99 stayed within 20%.** A later heap profile, taken while the node served a refill, had 39 MB live. The largest items were
network and copy buffers at their highest size, and none belonged to the index files. Shrinking those buffers was not tried. The earlier run had the
lower p99 at the larger size, so the difference in p99 may be the machines'.

Refills took 228 s with the peers' page caches emptied and 204 s without: 99 and 112 MB/s, against 231 MB/s for a first `dd` on these machines. That
is slower than before, on other machines, and the two versions were not compared side by side. The source and the target each used about one core.
The slow seconds after activation did not recur: p99 stayed at 15 to 19 ms.

Reads that miss the page cache now run off the loop (event-loop.md), yet emptying the caches still gave a p99 of up to 428 ms for 20 s. **So the earlier
guess was wrong, or incomplete.** Slow and normal seconds alternated, with 13 to 16 ms in most of the normal ones. That fits the two-second period at which
these virtual machines return freed pages to their host, but it was not confirmed.

## Both sizes side by side

Running the sizes one after the other had measured the hosts' noise. Two groups now shared five machines of 4 vCPUs and were probed at once, at
190fef6, where a reused buffer is released once it is mostly empty. p99 was equal: 13.9, 13.2 and 11.6 ms with 3 million decisions, and 13.6, 13.3 and 12.2 with 30.

RSS was 62, 52 and 55 MiB against 112, 73 and 73. The first probes followed an idle period, in which a node evicts nothing. Of the lasting
difference, 8 MiB was key tables: each load run registers new signers, and the large group had seen 18 more runs. After 18 short runs on the small one,
it was 59, 58 and 60 against 72, 70 and 70.

### The refill is bound by the event loop

The disk was 25% busy, and the target's loop 90%. Over a third of that went to deciding which of four peers fetches a key.

| Change, in order | 1 GB on one machine, s | 23 GB between machines, MB/s | p99 ms just after activation |
|---|---|--:|---|
| None | 5.9, 5.9, 6.0 | | |
| Integer map keys and prefetching | 5.4, 5.3, 5.3 | 127 | 73 to 125 for 7 s |
| Copies use at most half of the threads | | 131 | 32 to 57 for 6 s |
| 64 records per fetch once active, and no index read to request one | 4.6, 5.3, 4.9 | 134 | 28 to 29 for 3 s |
| Skip runs of keys that another copy fetches; prefetch values | 4.3, 4.1, 4.4 | 160 | 23 for 2 s |

Two guesses were wrong. Starting writeback early gave 139, 170 and 168 MB/s against 126, 163 and 169 on an idle group; the 134 above included it. Two open fetches
per peer gave 178, 174 and 178 against 161, 175 and 176. The first is in `bench/rejected`; the second was adopted later, as described below.

The limit itself is unsteady: `dd` gave 287 MB/s once and 663 later, and four TCP streams 446. Half of that seemed to need records to bypass the loop, by copying
whole segments; the next section freed the loop and still missed it. The segment copy was not built, because it would be a second recovery path beside the one that the simulator checks.

### Less work on the loop, then two fetches

A profile showed 17% of the target's CPU in the store's mutex. During a refill nearly every off-loop comparison misses, and a miss took the lock
that the loop needs for each record. The loop also copied every fetched reply before decoding it.

| Change, in order | 2.6 GB on one machine, s | 3.9 GB between machines, MB/s | 12 s of 23 GB, MB/s |
|---|---|---|---|
| None | 9.3, 8.7, 8.3 | 156, 157 | 132, 154, 173 |
| Compare without the lock | 7.0, 7.1, 6.9 | 163, 161 | |
| Decode a fetch in place | | 176, 176 | 168, 182, 169 |
| Two open fetches per peer | | 187, 186 | 215, 229, 226 |

With the first two changes the loop was 45% busy, which is why the second fetch now helps. These constants gave nothing clear:

| Instead of the default | MB/s with one fetch | With two |
|---|---|---|
| `maxFetchCount` of 2,048 (3.9 GB) | 178, 184 | 188, 185 |
| Scan three times as far ahead (12 s) | 201, 177, 184 | 207, 221, 247 |
| That, and `maxUnsyncedBytes` of 64 MiB | | 220, 226, 227 |

The 12 s windows overstate the gain. Whole refills of 23.8 GB, alternating on an idle group, gave 144, 138 and 151 MB/s before and 152, 171 and 186 after, with
the pacer below. Only the target's version changed. The rate rose as hypervisor steal fell. The target used 1.5 cores and the rest of its machine 1, with 1.1 of 4 idle;
no single saturated resource was found, and why a whole refill is slower than its start is unknown.

At 2,000/s, whole refills with one fetch gave 143, 156 and 174 MB/s at a client p99 of 16 ms. With two and the pacer they gave 133, 152 and 183 at 26 ms. Those sets did not
alternate, and p99 was already 16 to 30 ms before the second began. **Open:** whether the second fetch costs client latency.

### A slow link collapsed

Two fetches double the bytes in flight, so the target's link was capped to see what that costs. The old code was already broken there. A request was resent after
250 ms, the peer answered every copy of it, and the duplicates delayed the next replies further.

| MB/s over 12 s | 100 Mbit/s | 20 Mbit/s |
|---|---|---|
| One fetch of fixed size | 2.3 | 0.06 |
| Two | 1.4 | 0.36 |
| Fetch size follows latency | 10.5 | 0.57 |
| Scan size and resend interval follow it too | 10.1, 10.5, 11.0 | 1.9, 1.7, 1.6 |

The third row grew a fetch only below 62 ms, which would have kept distant sites at the smallest size. With a resend interval that follows latency, the threshold can be
500 ms. Ignoring repeated requests at the peer was not built, because a dropped reply would then wait for the 3 s timeout.
