# Verifying proofs off the event loop

## Problem

When 20,000 signers equivocated within 3 s, unrelated keys waited for seconds. A proof took about 100 µs to verify, on the event loop. Each new
proof made its finder resend all unlogged ones, and most events scanned every pending proof or barrier.
The aims: all stored within 5 s, and an unrelated p99 under 50 ms.

## Design

**Messages wait, handlers do not.** A message with an unknown proof is copied, its proofs are verified on another goroutine, and then it is
handled as before. To the protocols that is a network delay, so no safety argument changes. It covers gossip, merge replies, fence replies, log entries
and the last vote for an adopted Paxos value. I did not give each handler a waiting state: a recovery would have had to know which of its proofs are still unchecked.
A check that finds no result verifies in place, so a path that was overlooked is slow but never wrong.

**One batch at a time, in order.** Every proof arrives several times. A batch omits the proofs that earlier batches settled, so no table of running checks is needed.
The price is one core per node, about 20,000 proofs a second.

**A local conflict is saved first.** A node must never have a conflict slot without its proof, and its next vote must use that proof. Waiting for the
check would make every merge asynchronous. So the proof is written and applied as unlogged at once, which can delay a verdict but cannot cause a refusal.
It is gossiped, listed and proposed only after the check. An invalid one, which needs a forged statement in a record, is dropped then, and again at every start.
A second proof against the same signer is saved too, because the first may be the invalid one.

**Nothing scans the pool.** A proof is flooded once and submitted once. Resends take the 256 that waited longest, every 250 ms or as soon as
resent ones reach the log. A heartbeat repeats 256, in rotation. The barriers of one entry share one tally per group.

## Measurements

The machine was shared: 32 AMD EPYC cores at a load average of 70 to 200, so the idle mesh's p99 was already 8 to 55 ms. Five nodes ran with default
settings. 2,000 conflicting certificates of ten signers each arrived over 3 s, beside 500 unrelated certificates a second.

| Change | Measured |
|---|---|
| curve25519-voi's batch equation (`BenchmarkVerifyProofs`, 256 proofs) | 25 to 28 ms separately, 9.8 to 10.3 ms as a list |
| Offloads of 256 proofs, all processes on 4 cores | Unrelated p50 83 and 107 ms, p99 209 and 290 ms; stored after 4.5 and 4.7 s |
| Offloads of 32 (chosen), the same cores | p50 27 to 35 ms, p99 100 to 221 ms; stored after 5.3 to 6.6 s |
| 256 proofs per entry (chosen), 32 cores | p99 71 and 75 ms; stored after 3.5 and 3.7 s |
| 1,024 proofs per entry, alternating with the row above | p99 91 and 156 ms; stored after 4.1 and 4.5 s |
| A batch's offloads in parallel (bench/rejected/parallel-proof-checks.patch) | p99 83, 89 and 272 ms against 54, 56 and 76 ms; stored after 3.1 to 4.2 s against 3.1 to 4.0 s |

I had assumed that another goroutine is another thread. A node with no core to itself runs with one, and then an offload of 10 ms delays each hop
of each request by that much. I also guessed that Paxos rounds limited the throughput; larger entries did not help.

The project's own vector code would be faster, but quarantine is permanent, so proofs stay with the independent library.

| Whole change, 32 cores | Unrelated p99 | Idle p99 | All stored after | Load average |
|---|--:|--:|--:|--:|
| Before, one run | 63 s | 133 ms | 2,574 of 20,000 after 150 s | 101 |
| After, three runs | 54, 56, 76 ms | 11 to 18 ms | 3.1 to 4.0 s | 70 to 91 |
| After, eight runs | 71 to 149 ms | 12 to 43 ms | 3.5 to 5.5 s | 84 to 177 |
| After, one run beside another mesh and the simulator | 1,176 ms | 52 ms | 15.8 s | 139 |

So the aim of 50 ms was not met on this machine, and a quiet one was not available. In one run with a CPU clock around each pass, the event loop used
1.2 to 1.4 s per node for the whole burst, and its longest pass took 25 ms. The longest passes applied 9 to 21 pulled entries at once.
