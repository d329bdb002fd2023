# Direct votes at saturation

## Problem

Five nodes on 16 vCPUs decided about 31,000 certificates a second by direct votes, and over 100,000 coordinated. All figures here are from a quiet 32-vCPU AMD EPYC
virtual machine with AVX2 and **without AVX-512 IFMA**. The nodes had 16 vCPUs and the load the other 16, with 16 clients and runs of 2 to 4 s.

The first suspects were the client's mutex and timers, a system call per frame, the pacers, the windows and the token bucket. All were wrong.
The nodes' vCPUs were 96% busy, and the load's under a third. A node's profile had 80% of its time in signature checks, about 78 µs per certificate, and 12% in the event loop.
So the limit of five checks is 16 / (5 × 78 µs) = 41,000/s with nothing else to do, and no work on the request path can reach 120,000/s on this processor.

## Options

| Option | Result |
|---|---|
| The client delays its writes by 1 ms from eight open calls | 490 against 506 µs and the same rate, in one run. Not kept. |
| A congested client switches to coordinated mode | Not built. One verifier could then forge a verdict, and a flood could bring that about. |
| An owner stops at the threshold | Not built. Any signature may become evidence. |
| The client asks only three owners after a congestion signal | Not built. The signal comes at 200 ms of latency, and says nothing about which owner is short of CPU. |
| **An owner that is behind declines the two requests beyond a majority** | Kept. |

With the last option nothing changes until an owner's signature queue has been occupied for 10 ms. The safety argument is unchanged, because a declined request is one that never arrived.
The random schedules decline all optional requests of three clients in ten.

| Offered | All five check | Owners decline |
|---|---|---|
| 42,000/s, three alternating runs: verdicts in the second second | 32,226; 33,003; 35,063 | 39,926; 42,193; 42,510 |
| The same: CPU µs per certificate | 506, 481, 465 | 376, 366, 368 |
| The same: p99 ms | over the 1 s timeout | 87, 57, 60 |
| 20,000/s: CPU µs | 643, 686, 667, 665 | 622, 669, 672, 666 |
| The same: p99 ms | 16, 25, 12, 9 | 109 (while the host took CPU time away), 10, 10, 8 |
| 333/s: CPU µs | 2,554; 2,454; 2,495 | 2,545; 2,264; 2,425 |
| 333/s from 2,000 clients: CPU µs | 2,419; 2,787 | 2,528; 2,565 |
| About three times capacity, one run: goodput per second | 30,500 to 31,800 of 80,000 | 40,100 to 43,500 of 130,000 |

The left column has the same client, with the owners' rule disabled. At 38,000/s with one owner paused midway, every call was decided, and p99 was 158 ms (one run).

The price is redundancy and tail latency, both only under saturation. A declined record is at three owners until anti-entropy brings it. Each node declined and copied
about 16,000 records a second, roughly one second apart; fetches of 256 records instead of 64 changed little. An owner stops declining while a copy has run for over 2 s, so the delay
cannot grow without bound. When a required owner stalls, the calls that are open wait at least 100 ms more. Later calls make it an optional one.

## 20,000/s on 15 nodes

The goal of half of bbf142f's 790 µs is out of reach for direct votes on this processor: five signature checks are 390 µs. The loop's thresholds only trade CPU for latency.
One run each, with the nodes on 24 vCPUs:

| | CPU µs | p50 ms | p99 ms |
|---|--:|--:|--:|
| Four threads, offloading from 40% (kept, because p99 matters most) | 969 | 3.8 | 14 |
| Four threads, offloading from 90% or after 50 ms without a wait | 765 | 7.8 | 27 |
| One thread | 635 | 27 | 71 |
| Coordinated, four threads | 412 | 3.3 | 7.5 |

Signatures were 65% of the first row's profile, and a quarter of that built tables for new keys, which a longer run would amortize.

**Open.** The AVX2 engine computes eight lanes even if four suffice, which wastes up to a quarter of a small batch.

## Lending idle CPU time to HTTP clients

Beside a light client, one identity got 739 JSON calls a second from a one-thread node. The node was not mostly idle, though: it used 47% of its thread.
The variant in `bench/rejected/lend-idle-cpu.patch` raises all rates up to fourfold while the process's measured CPU time is below a threshold. Three alternating runs each:

| | Estimates only (kept) | Threshold 50% | Threshold 75% |
|---|---|---|---|
| JSON calls a second, 16 open | 739, 739, 739 | 957, 974, 981 | 1,646; 1,658; 1,958 |
| The light client's p99 ms | 2.7, 2.5, 2.5 | 2.6, 2.5, 2.7 | 2.5, 2.7, 3.5 |
| A bystander's p99 ms beside 1,000 open JSON calls | 22, 18, 29 | | 35, 33, 30 |

A flood found the rate already raised, so the patch raises it only while an identity is paused. That still doubled the rates of JSON and of streams. But a bystander's p99
went from 11, 7 and 6 ms to 103, 16 and 38 ms under the gzip flood, and from 7 or 8 ms to between 10 and 13 under streams. Isolation is a promise and that rate is not, so the estimates stay.

## Against the etcd peer

0a210ee, with `go run ./cmd/compare --server-cpus 0-15 --load-cpus 16-31 --systems qcmesh,qcmesh-coordinated,peer-packed --duration 3s` for the parts `saturation` and `p99-20k`.
The host withheld 347 s of CPU time during the searches. Round 1 was slower for every system, probably for that reason. Cells have rounds 1 to 3.

| | Highest sustained rate per second | Times the peer | p99 ms at 20,000/s |
|---|---|---|---|
| Direct votes | 25,833; 42,745; 42,744 | 1.04, 1.42, 1.17 | 9.1, 9.0, 7.2 |
| Coordinated | 90,786; 115,135; 114,780 | 3.65, 3.81, 3.15 | 7.7, 6.4, 6.7 |
| Peer | 24,901; 30,186; 36,382 | | 15.0, 15.0, 16.4 |

**Both goals, 3 and 5 times the peer, were missed on this processor.** No quiet machine with IFMA was measured.
