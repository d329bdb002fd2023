# Transport, scheduling and the event loop

Unless stated, figures are single runs of `qcmesh load` on a 32-vCPU AMD Zen 5 virtual machine whose host had other tenants. The same
commit sustained 172,000/s and, ten minutes later, 147,000/s, so differences under about 15% between separate runs mean nothing.

The full comparison ran twice. With the machine busier (6ba6e89) qcmesh took 90 µs and sustained 147,500/s, 0.26 and 3.9 times the peer; quieter
(85c3c94), 77 µs and 172,700/s, 0.24 and 4.0 times. On five server cores the ratios were 0.23 and 4.1.

## Roofline

| Per certificate, five owners, full batches | Floor, µs | Measured share of 90 µs |
|---|---|---|
| 9.5 signatures, re-checks included | 17 to 20 (benchmark) | 25 |
| Five replicas receiving and syncing 700 bytes, without TLS | 20 (plain replication at 200,000/s) | 18: readers, flusher and log writer, TLS included |
| Index: 5 inserts, 25 lookups | about 5 (estimate) | about 9 |
| Protocol: 5 merges, 5 replies, one answer | about 5 (estimate) | about 27 |
| Other: batch assembly, scheduler, GC | | about 11 |

The floor is about 50 µs. The excess is on the event loop and is spread thinly over cache misses: a request's memory passes from a
reader's core to the loop's, a worker's and back. With one thread per node the same code costs 67 to 71 µs (2,000 signers).
The loop runs at about 6.5 µs per certificate and node, and is what limits the rate.

Without batches, waking a thread dominates. At 333/s on separate machines a certificate cost 4,100 µs, and plain replication 3,700.

## Changes that were kept

| Change | Measure | Before | After |
|---|---|---|---|
| Everything since `baseline`, three alternating runs at 40,000/s | p99 ms | 299, 380, 339 | 9.2, 11.8, 10.0 |
| Flush on another goroutine when events are waiting | p50, p99 ms at 130,000/s | 57, 146 | 17, 45 |
| Start a batch when the queue reaches half of what is in flight | CPU µs at 40,000/s, two pairs | 269, 263 | 237, 244 |
| That, with fewer reports (9 to 4) and gossip pushes (7 to 4), on 600 processes | Rate for about 24 cores | 10,000/s | 38,500/s |
| Two more threads than the CPU share | Rate at 160,000/s offered | 125,000, 120,000 | 156,000 |
| Batches up to 64, queue threshold up to 128 | CPU µs, overloaded | 91, 95 | 83 |
| One thread when a node has under two cores | CPU µs at 20,000/s on 8 cores | 208 | 128 |
| No huge pages for key tables | Slowest request of the first seconds, ms | 21 to 24 | 11 to 15 |
| No allocation per merge, reply or operation, three alternating runs without AVX-512 | CPU µs | 349 (329 to 400) | 356 (342 to 393) |
| Raw socket calls, which do not wake the runtime's monitor | CPU µs at 333/s; at 20,000/s | 5,269; 220 | 5,536; 208 |

The last two showed no gain. They stay because the first removed aliasing between queued messages and live state, and the second is
how a write avoids blocking anyway. One flusher per process, in place of a goroutine per flush, was not measured alone.

Batching by what is in flight was tried twice. With a quarter as the threshold it did nothing on five nodes (247 against 244 µs at
20,000/s), and was reverted. It came back for 600 processes on one disk, where a sync takes tens of milliseconds and every merge was its own packet.
A threshold of all that is in flight gave 615 µs there, against 628 for half, at twice the added wait.

Huge pages had gained 2% in the signature benchmark. In the server, timers around each stage showed about 90 signature batches of
9 ms each in the first six seconds, which fits the first touch of 2 MiB pages.

## Failures

The patches are in `bench/rejected`.

| Idea | Expected | Measured, two alternating pairs |
|---|---|---|
| Send each committee to one owner, so key tables stay in cache | 10% less CPU | 86, 90 µs without; 91, 89 with. RSS at 40,000/s fell from 192 to 135 MiB. Under load the spill to other owners undoes it. |
| Copy a batch of messages to the loop's core before parsing | 7% of the loop | 92, 93 µs without; 96, 91 with |

Neither `GOGC=off`, `GOGC=1000` nor turning off prewriting changed p99 at 40,000/s.

## Open at that point

event-loop.md continues from here.

- p99 at 40,000/s is 2.6 to 3.5 times plain replication's. Per five nodes and six seconds, about 1,000 syncs and 500 signature batches took over 1.5 ms.
  qcmesh keeps ten cores busy where the reference keeps three, and first touches of memory are slow on this machine, but neither was shown to be the cause.
- A second event loop per node, split by key, is the evident way past 170,000/s per group. It was not built: a group's share of the peak is 333/s.
- An idle many-threaded node spins after each wake-up. One request at a time costs 4.7 ms of CPU. Lowering the thread count with the load was not tried.
