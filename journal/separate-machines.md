# Rates, recovery and fault campaigns on separate machines

Shared virtual machines with 4 vCPUs and Linux 7.3, five verifiers on each, and 2,000 clients. Every run started a new mesh. Each load machine checked its own history, and none found a violation;
the shards were not checked against each other. Percentiles over all shards come from merged histograms with 1% buckets. CPU is in µs per new certificate, over all verifiers.
docs/performance.md has the main tables. This entry has the other runs, and what they showed.

## Rates on 15 machines

Commit 868114d against a884166, both driven by 868114d's `load`. In runs with a pause, one machine's verifiers got SIGSTOP for the second half of 12 s.

| Other runs: p99 ms; with the pause; CPU | 868114d | a884166 |
|---|---|---|
| IFMA, 10,000/s | 12.7; none; 857 | 12.0; none; 878 |
| IFMA, 15,000/s | 41; none; 707 | 34; none; 742 |
| IFMA, 20,000/s | 15.1; none; 625 | 12.2; none; 668 |
| IFMA, 27,000/s | 17.9; none; 513 | 19.2; none; 571 |
| IFMA, 34,000/s | 42; none; 466, and 44; 34; 440 | 41; 30; 484 |
| No IFMA, 10,000/s | 9.0; 8.4; 1,017 | 8.9; 18.2; 1,396 |
| No IFMA, 14,000/s | 9.6; 9.2; 854, and 12.7; 12.5; 888 | 11.7; 17.5; 1,195, then 30; 34; 1,176, and 20.5; 16.3; 1,187 |

At 1,000/s per group with IFMA, CPU is 95% of a884166's. With IFMA both versions reach about 27,000/s at 20 ms. Without it, the new one's p99 at 27,000/s is about the old one's at 20,000/s, just over 20 ms. **The goal of twice the rate is missed.**
At 40,000/s, three servers spent 18 to 24% of their time in user code and 48 to 52% in the kernel. The work on signatures and the event loop could only shrink the first part.
At 5,000/s with IFMA, the new version's p99 was the higher one in three of four pairs, and its median shard's in two. The noise is as large as that difference.

The hosts withheld 4 to 27% of the load machines' busy time. One such machine among 12 sets the overall p99: at 15,000/s it had 157 ms and sent 70 ms late, while the other eleven had 6 to 12 ms.
It was replaced twice before the alternating rounds, which helped little.

| Layout at 40,000/s | p50 ms | p99 ms | CPU |
|---|---|---|---|
| 15 machines, 75 verifiers | 8.4, 7.7 | 29, 29 | 415, 415 |
| 15 machines, 45; 30; 15 verifiers | 8.0; 9.7; 16.2 | 30; 44; 71 | 350; 326; 257 |
| 21 machines, at 5c9df04 with 24 load machines, as below | 10.0, 7.7, 8.0 | 36, 20, 24 | 502, 487, 495 |
| 24 machines | 8.7, 7.2, 6.9 | 31, 28, 23 | 539, 530, 537 |
| 30 machines | 6.8, 7.4, 8.8 | 73, 32, 32 | 623, 627, 617 |
| 30 machines without IFMA | 7.7, 8.9, 9.5 | 24, 34, 26 | 755, 765, 756 |

Wrong guess: that fewer verifiers per machine would lower p99 through larger batches. They save CPU, but each event loop then queues.
No layout had an overall p99 under 20 ms, not even 60 or 120 machines, so the fewest machines for that goal remain unknown. The 73 ms affected every shard, and its cause was not found.

## Recovery in three sites

5,000/s, and 20 ms between sites. A whole site, with its clients, is cut off and returns, and another is cut off 2 s later. Cells have the worst second's p99 in ms for the third site's clients.

| Outage | 835a16a to 9061ee8 | 4aada3a, on busy hosts | 5c9df04 | a884166, all runs | Without `TCP_RTO_MAX_MS`, all runs |
|---|---|---|---|---|---|
| 5 s | 61 to 63 | 74, 76 | 113 | 70 to 161 | 118 to 156 |
| 40 s | 106, 156 | 368, 153 | 94 | 1,896 to 2,013 | 194 to 333 |
| 180 s | 5,695; 6,422 | 194, 267; the return itself 852, 440 | 189 | 1,934 to 3,895 | 257 to 887 |

At 5c9df04 the slowest of those calls took 467 ms, and 1,057 ms without the socket option, where the goal is 1 s.

| Change | Gain |
|---|---|
| 4aada3a queues only a few retries on a stalled link. Connections that outlast a partition had delivered three minutes of retries at once. | From about 6,000 ms to about 200 after 180 s |
| 9061ee8 backs off from stalled owners, and resumes spare links 10 s after a lack of descriptors. | A cut 27 s after a restart: from 280 to 300 ms to normal |
| 547b1d4 probes idle links after a power loss, and d7439e3 dials spare owners in the background. | The tail after a restart: from 110 to 200 ms to 45. Their separate gains were not isolated. |

After a power loss of all servers, p99 was within twice normal 4 to 6 s after they were ready, or 7 to 10 s on busy hosts. a884166 took 21 to 22 s. Servers and load machines were about 90% busy meanwhile.

## 600 verifiers

These machines had no IFMA. The power failed at second 37, the verifiers started at 42, and the median machine was ready at 43.7 and the last at 45.7.

| Second in which requests were sent | 44 | 46 | 48 | 49 | 50 | 51 | 54 | 58 | 63 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 of the median load machine, normally 10 ms | 3,419 | 1,845 | 615 | 52 | 28 | 20 | 19 | 15 | 12 |
| p99 over all, normally 25 to 80 ms | 9,528 | 8,046 | 5,852 | 4,990 | 4,049 | 3,319 | 337 | 270 | 79 |

Five load machines sent over 100 ms late at p99 in that run. No request was unresolved.

## Fault campaigns at 5c9df04

| Campaign | Result |
|---|---|
| Simulator, seeds 1 to 1,000,000 | No violation |
| `chaos --nodes 15 --duration 20s`, seeds 1 to 50 | No violation |
| Operator sequences of 30 steps, seeds 1 to 200 | No violation |
| Ten power losses of all five machines of a group with 3.3 million decisions, at 2,500/s | `--audit` found all 912,500 acceptances. The slowest request took 3.7 s. |

Between 2.5 and 8 s before each power loss, one node's disk was emptied, and then a day of 2,000 epochs was pruned. The refills had copied 56 to 1,001 MB of 1,300 to 2,600.
Afterwards `acceptances` listed the expected 273,483 lines for each of the two unpruned days.

## A test that lost keys

`TestPruneWritesAtMostFivePercentOfFreedBytes` lost a key or read a closed run in about 1 of 100 runs. It had merged all small runs itself, including one between two partitions, and
`replaceRuns` assumes adjacent inputs. The store's own callers pass only adjacent ones. `replaceRuns` now rejects others, which confirmed the cause, and the corrected test passed 500 runs.
