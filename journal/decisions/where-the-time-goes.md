# Where the time goes

## The question

With six owners and one sync, how far is a group at 3,000 certificates a second and 10,000 connections per verifier from the limit of its machines, and which phase
makes the difference? Does the journal keep every acceptance through a power loss after which a site stays dead? One machine cannot answer either:
its verifiers share a disk and a page cache, and have no network between them.

## Set-up

**This is a slice at the full load per group, not the full size:** 2 of the target's 100 groups, which are independent. The commit is 2f7ac55.

- 12 virtual machines with 2 vCPUs in three sites, one verifier on each. Each has its own ext4 volume (journaled, on a loop device) for its data and its declared anchor.
  12 load machines have 4 vCPUs. All are AMD EPYC with AVX-512 IFMA. The network is tunnelled in software on the same vCPUs, with a round trip of about 2 ms.
- Default settings and mix, a new mesh for each latency run: `load --rate 6000 --clients 10000 --duration 10s --warm-up 2s`. Each verifier had 10,000 connections.
  `check` over the shards found no violation in any run.
- **The hosts withheld much CPU time:** 13 to 23% of the servers' and about 20% of the load machines' on average, and up to 63% of a single machine's.
  The limit itself misses 10 ms here, so these runs neither confirm nor refute that target. Compare columns, not absolute tails.
- *The limit* is a measured reference program on the same machines: a 700-byte record goes to six single-threaded replicas, each spins for 25 µs in place of the signatures and makes one
  `O_DIRECT|O_DSYNC` write per batch, and the fourth reply ends the request. It has no TLS, index or registry. It has one connection per load machine and replica, and Poisson arrivals, where `load` spaces them evenly.

Figures are measured unless they are marked as derived. A list has the three alternating rounds, and any other figure is one run.

## Latency beside the limit

| Slice: 2 groups, 3,000 a second each, 10,000 clients | Limit | 2f7ac55, six owners | e26886b, five owners |
|---|---|---|---|
| p50 ms | 5.8, 6.5, 8.6 | **13.5, 8.7, 10.1** | 15.6, 15.5, 17.9 |
| p99 ms | 32.1, 34.7, 38.5 | **104.8, 34.9, 47.6** | 45.5, 49.8, 69.2 |
| p50; p99 over the limit (derived) | | 2.3, 1.3, 1.2; 3.3, 1.0, 1.2 | 2.7, 2.4, 2.1; 1.4, 1.4, 1.8 |
| Group 0, on the quieter servers: p50 ms | 4.0, 4.6, 3.3 | 8.0, 7.1, 6.8 | 15.9, 12.2, 12.5 |
| Group 0: p99 ms | 29.7, 32.0, 33.9 | 36.6, 30.0, 41.2 | 42.7, 38.9, 49.7 |
| p99 of the median load machine, ms | 19, 23, 23 | 100, 26, 30 | 33, 45, 51 |
| p99 of the worst load machine, ms | 64, 51, 57 | 116, 46, 71 | 65, 64, 181 |
| CPU, µs per certificate over all owners | 394, 392, 388 (derived) | 1,108; 1,186; 1,105 | 910, none, 909 |
| Steal time of the servers | 19, 21, 23% | 20, 13, 17% | 18, 16, 18% |

In the second round of e26886b, two of 12 shards connected too late, so it had five sixths of the load and reported no CPU. Two earlier runs of the limit had p99s of 24.9 and 38.4 ms.

In the first round of 2f7ac55, three of group 1's six servers lost 41 to 55% of their CPU time. Every majority included one of them, and that group's p99 was 120 ms.
One sync lowers the median by 13 to 44%. It does not lower an owner's CPU, 189 µs against 182 (derived), so the sixth owner is paid in full.

## Phases of a request

A separate run used a build that also stores timestamps in memory (p50 7.9 ms, p99 41.7 ms). Each of 59,998 requests is followed through the owner whose vote was the fourth.
Cells are means in ms. *Typical* is the 45th to 55th percentile. The *quiet* load machines are the four with under 7% steal time; their p99 was 13.6 ms.

| Phase | Typical | Slowest 1% | Quiet: typical | Quiet: slowest 1% |
|---|--:|--:|--:|--:|
| Send lag and the client's queue | 0.27 | 6.92 | 0.14 | 0.16 |
| Network, both ways (derived) | **4.33** | **43.82** | **3.00** | **6.44** |
| Owner: wait for a signature batch | 0.58 | 0.62 | 0.43 | 1.95 |
| Owner: the batch's signature checks | 0.52 | 0.71 | 0.42 | 1.43 |
| Owner: record and verdict | 0.12 | 0.14 | 0.08 | 0.52 |
| Owner: wait until its commit starts | 0.47 | 0.58 | 0.42 | 1.81 |
| Owner: write and sync | 1.13 | 1.18 | 1.03 | 2.27 |
| Owner: from the sync to the vote | 0.46 | 0.46 | 0.39 | 1.14 |
| Client: from the fourth vote to the verdict | 0.02 | 0.06 | 0.02 | 0.02 |
| **Total** | **7.91** | **54.47** | **5.94** | **15.74** |
| Of the total: from the first vote to the fourth | 3.37 | 10.88 | 2.55 | 11.25 |

*Network* is the client's round trip minus the time between the owner's decoding and its vote. So it includes TLS, the tunnel, and the wait in a socket until either process runs.
All phases are elapsed time, with any preemption. An owner commits 717 times a second, in 0.63 ms at the median and 5.0 ms at p99.

**Why the slowest were slowest: slower machines.** 598 of the slowest 600 requests came from the four load machines that lost 40 to 62% of their CPU time. Their time inside the owner was almost
that of a typical request, and they were spread over the owners and over the run. On the quiet load machines, the slowest 1% waited for a fourth owner that was two to six times slower in every phase.
Checkpoints are not the main cause: one overlapped 2% of the typical requests, 2% of the slowest, and 10% of the quiet machines' slowest.

## What the servers do

Shares of both vCPUs over the three rounds, from `/proc`. The verifier's parts are derived: they split its measured total by a `perf` profile of all 12 verifiers at the same rate with 240 clients.

| | 2f7ac55 | Limit |
|---|--:|--:|
| The process | **28%** | 10% |
| - thread switches, wake-ups and Go's scheduler | 8.9% | |
| - signatures | 5.3% | |
| - protocol, store and garbage collection | 4.8% | |
| - TLS and framing | 2.5% | |
| - the kernel's disk path | 2.4% | |
| - the kernel's network path | 2.3% | |
| - other kernel code | 1.6% | |
| Outside the process: tunnel, interrupts and loop device (derived, not profiled) | **30%** | 27% |
| Withheld by the host | 17% | 21% |
| Idle, with disk I/O pending | 2% | 11% |
| Idle otherwise | 23% | 27% |
| Thread switches a second | 10,600 | 2,900 |
| Threads that are runnable but wait for a CPU, mean | 1.1 | 0.12 |

A journal write is in flight 66% of the time, but the device is busy for only 36% of it. The profile samples by timer, so it probably overstates the switches, which run with interrupts disabled.
With 240 clients the CPU was 1,112 to 1,145 µs per certificate, so 10,000 open connections cost nothing measurable.

## Higher rates

240 clients on six load machines, 5 s each. Two of those machines lost 29 to 63% of their CPU time, so the table also has the range of the best four.

| Per group and second | p50 ms | p99 ms | p99 of the best four | The limit's best four | CPU µs |
|--:|--:|--:|---|---|--:|
| 500 | 5.3 | 33 | 9.9 to 11.3 | 7.8 to 10.3 | 3,515 |
| 1,500 | 7.7 | 47 | 16.1 to 18.9 | | 1,731 |
| 3,000 | 7.8 | 71 | 15.4 to 17.6 | 6.9 to 11.5 | 1,112 |
| 6,000 | 18.7 | 129 | 38.0 to 40.0 | | 639 |
| 12,000 | 240 | 5,879 | 5,054 to 5,162 | | 495 |

Over all load machines, no rate has a p99 under 10 ms: it was 20 ms at 100 a second. On the best four, p99 passes 10 ms at about 500 a second. A group saturates between 6,000 and 12,000.

## Sites 20 ms apart, with 1% loss

3,000 a second per group, from 240 clients in two sites. The third site was cut off 8 s into a run of 21 s. The limit ran without that site's replicas.

| | p50 ms | p99 ms | The limit's p50; p99 | Target p99 |
|---|--:|--:|---|--:|
| Three sites | 25.6 | 43.5 | 23.9; 44.4 | 30 |
| One site cut off, from 2 s after the cut | 25.1 | **160.3** | 32.0; 64.8 | 60 |

With a site cut off, every remaining vote is needed, and four of a request's packets cross between sites. So about 4% of requests lose one (derived). A connection carries 13 requests a second, so often no later
packet reveals the loss: a server counted 26 TCP retransmission timeouts a second over the run. The limit's few, busy connections counted none. 10,000 clients, whose connections are 40 times idler, were not measured.

## Power loss, after which a site stays dead

All 12 servers lost power under 3,000 certificates a second per group. Eight started again 1 to 2 s later, and the other site dropped all packets. No operator command ran.
`--audit` then asked about every certificate with one signature, which must list the digest as possibly accepted, and with all signatures.

| Clients | Dead site | Seconds without an acceptance: group 0; group 1 | Seconds from a process's start to its recovery | Slowest request | Acceptances confirmed |
|--:|---|---|---|--:|---|
| 240 | Third | 3.0; 2.9 | 1.4 to 1.6 | 6.1 s | 126,000 of 126,000 |
| | The same, 11 s later | 2.5; 2.4 | 1.5 to 1.7 | | |
| 240 | First | 2.7; 3.8 | 1.4 to 2.5 | 21.7 s | 126,000 of 126,000 |
| | The same, 11 s later | 2.7; 3.5 | 1.7 to 2.6 | | |
| 10,000 | Second | 6.1; 6.3 | 2.0 to 2.3 | **Timeout at 30 s** | 177,901 of 177,907 |

No answer was wrong, and no acceptance was found lost. For six acceptances, two of them from before the power loss, the one-signature request was held until its timeout, because the audit overloads the groups; they are unconfirmed, although the full certificates were accepted again.
Two shards of the last run could not list the evidence in time.

**With 10,000 clients the groups recover, but the service does not.** In the 35 s of load after the power loss, goodput was mostly 900 to 4,800 of the 6,000 a second offered, and **62,093 of 240,000 certificates timed out**.
That run was not profiled. The likely cause is 10,000 TLS handshakes per verifier, together with the retries, on four owners of which all are needed: connecting those clients to an idle mesh took over 30 s with registration.

This power loss drops unsynced data from the page cache, but keeps direct writes and tears no sector. So it tests checkpoints and recovery, and cannot show that a direct commit is synced.

## Wrong guesses

- I expected the sync to be the largest phase. It is 14% of a typical request, and the waits before and after it are almost as long.
- I expected 10,000 connections to cost CPU in the steady state. They do not; the trouble came when they had to be opened again.

## What stands in the way of the limit, largest first

1. **The return of 10,000 clients after a power loss:** over 35 s of reduced goodput and 26% timeouts, where the verifiers recover in 2 s. Profile it first.
2. **A lost packet while a site is cut off:** a p99 of 160 ms against the limit's 65. The client waits for TCP's timer, and could repeat a request after about one round trip.
3. **These machines:** steal time and the tunnel give the limit itself a p99 of 32 to 38 ms, and the network is 55% of a typical request. The full-size run needs quieter machines to judge 10 ms.
4. **Waits inside an owner:** 1.5 ms of its 3.3 ms, for a signature batch, for the commit to start, and for the loop to send the vote. Group 0's median is 1.5 to 2.0 times the limit's.
   The verifier switches threads 3.7 times as often as the limit, and that is the largest part of its CPU.
5. **CPU:** 2.9 times the limit's, so three slow servers in a group raise p99 much more than they raise the limit's. Signatures are only a fifth of it.
