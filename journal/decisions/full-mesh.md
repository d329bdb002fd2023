# The full mesh on separate machines

docs/performance.md has the hardware and the final figures. This is the order in which they came.

## Five machines first

One group on 2-vCPU machines, 333/s for 84 s with `--audit`: a kill, a pause, a capped disk, real power loss of one, two and three machines,
of all five twice, and a two-way and a one-way partition. All 27,972 certificates were accepted, and the audit found none lost. With two machines
off, p99 per second was 20 to 28 ms against a healthy 13 to 17. After each loss of a majority the slowest request took about 3 s, most of it the outage.

## 600 verifiers

| Run | Result |
|---|---|
| First try, 20 s | p99 20.2 ms against 25.1 for plain replication. Conflict to stored: p50 93 ms, p99 364. |
| Registry owners connect to every group ahead of time, and send new entries straight to the nodes that reported the proof | p50 49 ms, p99 114, over 5 minutes. The longer run also warms connections, so the changes' own shares are unknown. |
| The barrier request carries the entry | p50 50 ms, p99 175 in a run with a site cut off. No gain shown. |

qcmesh having a lower p99 than plain replication was unexpected, since it makes two round trips to the reference's one. The reference appends to a
growing file, and qcmesh overwrites prewritten blocks, which is the likely reason.

Evidence takes about eight steps of a round trip and a sync each. Reaching 100 ms at p99 probably needs Paxos without phase 1 for a stable proposer.

## Losing a site

| Hedge penalty applies to | First 4 s, p99 ms | Afterwards | Slowest request |
|---|---|---|---|
| Every hedge | 117 to 131 | 122 to 124 | 393 ms |
| Only needless hedges (kept) | 91 to 688 | 35 to 58 | 1,122 ms |

This is a real trade: a site outage lasts much longer than four seconds. The spike is probably 80,000 replacement handshakes.

## The ceiling

Twenty load machines could not generate 800,000/s: their send lag reached 10 s. A first run at 400,000/s was lost because the histories were collected while
still being written. With a shard on each of the 120 server machines, 400,000/s held.

Above the ceiling goodput falls, to 298,000 at 600,000 offered and 101,000 at 840,000. Client connections per node rose from 400 to 1,000 and peer
messages per accepted certificate from 8.6 to 129. The windows that protect one group do nothing here, because each of 240,000 connections has only a few requests
open. A retry budget per client is the next thing to try. So is a larger default stripe count for scaling, which was measured on one machine only.

## Second round, at 8a6c520

This followed the work in hedging-and-overload.md, evidence-latency.md, scaling.md and event-loop.md. The servers had 4 vCPUs instead of 8, which
paid for 50 separate load machines. So the two rounds differ in hardware, and neither isolates one change.

| | First round | Second |
|---|---|---|
| p99 at 40,000/s, and plain replication's, ms | 20.2, 25.0 | 19.9, 13.0 |
| Highest sustained rate | 397,000 | 629,000 |
| Goodput above it | 101,000 at 840,000 | About 790,000 at 800,000; 740,000 to 1,280,000 at 1,600,000 |
| Conflict to stored, p99 ms; for a signer in 100 committees | 114; 256 | 79; 55 |
| Site cut off, worst second, ms | 690 | 56 |
| Paused node, ms | 27 to 37 | 32 to 42 |

The reference's p99 halved on these machines and qcmesh's did not, so the first round's advantage was probably a property of its disks.
The run with 100 committees lasted 50 s and the default one 300 s, in which p50 was 44 ms against 32. Why the longer run was slower was not examined.

**A paused node stays at about 2 to 2.3 times healthy.** A client uses each group once in six seconds, so most of its requests to that node are its first
since the pause. Each waits for the hedge delay and then goes through a relay. A shorter delay hedges more healthy requests, and a second connection per group
costs about 20 MiB per node. Neither was tried here.

**A mistake.** The script that should have restarted six machines after their power loss ran on those machines and died with them. The site was then cut
off with 30 nodes still down, and the groups without a majority held for the 20 s. Every request was answered afterwards, with no violation. The site
loss, the pause and one scaling step were repeated on a new mesh.

## Third round, at 0e8326f

One run of 440 s: 300 healthy, then the faults, each on one of the four nodes that had answered the most requests. CPU fell from 2,210 to 1,490 µs
(direct-commit.md), and p99 from 19.9 to 16.7 ms. The reference's p99 was 25.3 ms this time and 13.0 before, so the ratio says as much about the machines as about qcmesh.

Two of the chosen nodes were in groups with a p99 of 29 ms over the healthy part, so hedges may be why they were busiest. The pause is compared with the
15 s before it, which is stricter. A network delay, tried for the first time, found a real defect (hedging-and-overload.md).

**A mistake.** The fault schedule started 15 s late, so the power loss came just after the load ended. Its published figure is the second round's.
