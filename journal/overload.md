# Overload from thousands of clients

## Problem

With 2,000 clients every request is a packet, and a client sees about one answer a second from a group. A window cannot go below one call, a
hold costs about half a vote, and a client that adapts in small steps needs a minute. At three times capacity goodput was 45%, and the group had not
recovered 25 s later. The rules lay in five packages, with three definitions of a light client.

## Method

One group of one-thread nodes, with `GODEBUG=cpu.avx512f=off`, eight signatures, 2,200 signers, Poisson arrivals and 2,000 Go clients. Each rule had a
temporary switch that the processes reloaded, so variants alternated on one mesh. The machine was a 32-vCPU Xeon with a load average of 100 to 160 on
the other cores, and capacity moved by a third between runs. Its disk stalled for up to a second, so the stores were on tmpfs unless stated.
**These figures compare rules. They are not for the manual.** A *retry storm* has a timeout of 250 ms and three immediate retries through random clients.

## Three owners instead of five

Nodes on four cores. The table has p99 in ms of one run, healthy and then with one owner paused, while all owners decline.

| Hedge | 3,000/s | 4,500/s | 6,000/s, which is saturation |
|---|---|---|---|
| 100 ms after the first vote, to both other owners | 14, 103 | 21, 102 | 69, 576 |
| At 1.5 times the usual latency, at least 2 ms | 7 | 42 | 1,415; each owner voted on 81% instead of 60% |
| At 2 times, at least 8 ms | 9, 10 | 17, 28 | 2,000, 162 |
| **At 3 times, at least 8 ms, to one owner per missing vote** | 9, 10 | 15, 17 | 2,001, 469 |

The last column ran with the first gap below, which collapsed there. A hedge probably lowers the highest rate a little; that was not measured again.

The threshold of utilization, on the real disk, in three alternating runs:

| Decline from | p99 at 2,500/s | At 3,500/s | At 4,500/s | Cores at 3,500/s |
|---|---|---|---|--:|
| Never | 8, 10, 17 | 19, 38, 28 | 30, 1,025, 539 | 2.9 |
| **70%** | 773, 43, 10 | 20, 38, 30 | 24, 89, 35 | 2.5 |
| 50% | 16, 39, 14 | 16, 44, 46 | 29, 103, 46 | 2.4 |
| 30% | 21, 387, 20 | 20, 29, 168 | 75, 385, 31 | 2.3 |

The disk's stalls hide most of the difference. At 2,500/s a threshold of 70% declined nothing in the two runs without a stall, and the lower ones raised the best p99 from 8 to 14 or 20.
Utilization is the loop's wall time, so it misses the wait for a CPU after a wake-up. A host with dozens of nodes per core may therefore never look busy. That is untested.

## The gap

| Version | Result |
|---|---|
| Times 1.5 plus 50 ms per signal; halved per normal verdict. A timeout counts as a hold. | On one core: nothing for 8 s in a retry storm, and p99 still 230 to 300 ms 6 s after an overload |
| **Plus the attempt's latency per signal; ends when no call waits** | Kept. Queue time plus gap is the number of clients divided by the capacity, so one round finds the gap. |
| The attempt of an expired call continues | Good goodput, but the simulator's contract forbids sending a certificate without a call. Only the window slot is kept. |
| That slot ends at the first answer | 0 to 2,900/s in one of two retry storms. The least loaded owner answers first. It now waits for a majority. |
| Any signal at a window of one opens the gap | 16 bulk clients reached the longest gap from the holds of one burst, and sent 10 calls a second. Attempts of a burst no longer count: 6,600 to 7,800/s instead of 3,100 to 6,000. |
| The signal counts any wait for signature checks | Found by reading: requests also wait for a slow commit, to fill a batch. Only a wait for workers counts now. |

A model with one queue and 216 combinations of gain, decay, jitter and hold time gave 85 to 100% of capacity from the second second for most of them. Only
ending the gap with the backlog mattered: without it, up to half of the calls were slow 4 s after the overload.

## A false signal

A review found that one owner could open the gap alone, by answering first with the signal. In the collector's test harness, with a round trip of 2 ms, a client fell below two calls a second.
Cells have the goodput in thousands a second, before and after, on two cores with 1,000 clients, 10,000/s and a timeout of 250 ms.

| Rule | Before | After | Decision |
|---|---|---|---|
| Only the last deciding vote signals | 4.9, 7.4, 6.3 | 6.6, 5.4, 4.9 | Rejected. That vote lacked 5 to 11% of the honest signals. |
| **The same, but only for a verdict within 50 ms** | 3.1 to 5.2, mean 4.1 | 3.1 to 4.3, mean 3.7 | Kept. It was lower in 8 of 10 pairs, but six of those runs counted only 1 dropped signal in 55,436, so noise is the likely cause. |

**Open:** the false signal still works if honest verdicts take over 50 ms, or if the liar manages to be the last of the majority.

## Each rule alone

Nodes on two cores, which sustain about 3,500/s. Cells have the mean goodput in thousands a second, without the first second, for three alternating runs. Fuller
batches make it exceed the sustained rate. Compare within a block.

| Load | Without | Goodput | Decision |
|---|---|---|---|
| Retry storm, 10,000/s | Nothing | 2.5, 3.1, 4.2 | |
| | The slot of an expired call | 0, 0, 0 | Kept |
| | The gap | 0, 0, 0 | Kept |
| | Skipping owners that declined | 2.0, 1.9, 1.1 | Kept |
| | The signal after 50 ms in the backlog | 2.3, 2.4, 2.3 | Kept |
| | Priorities, which made all owners hold the same requests | 4.3, 3.1, 4.2 | **Removed** |
| | Holding all expired repeats in one turn | 5.2, 2.7, 3.1 | **Removed** |
| | The pause after a hold | 3.6, 3.3, 3.5 | No gain. Kept for holds that come at once, which add nothing to the gap. |
| 34,000/s | Nothing | 3.1, 3.6, 4.3 | |
| | Priorities | 4.1, 4.5, 4.1 | Also no gain for a client without the gap |
| | The limit of two attempts at an overdue group | 5.4, 1.9, 4.1 | Kept. On one core, one run: 0.6 instead of 1.3, and no recovery in 5 s. |
| | The adaptive limit | 3.5, 4.2, 4.0 | See below |
| | Holds after 325 ms | 4.3, 5.3, 4.5 | No gain with Go clients. Kept, because nothing else ends a queued request within 2 s. |
| | The charge for a hold | 5.3, 4.9, 4.7 | A loss here. Kept for callers that ignore holds (isolation.md). |
| 16 clients, 30,000/s, two threads | Nothing | 7.3, 7.5, 6.7 | |
| | Declining after 10 ms of backlog | 4.9, 5.6, 4.1 | Kept |
| One client, 30,000/s | Nothing | 5.4, 6.2, 5.3 | |
| | The adaptive limit | 5.6, 6.4, 5.3 | No gain, nor on a starved core (1.1, 1.2, 0.9 with it; 1.2, 1.2, 0.9 without). **Open:** it stays for slow disks and HTTP callers, where it was not measured. |

Failing an attempt at its second hold, instead of asking the owners that declined, gained nothing in one run of each load, and was not kept.
Not measured alone: the exemption of light clients from declining, the order of the client's backlog, and the permits of HTTP calls.
The removed priorities are in bench/rejected/request-priorities.patch.

## Result

Nodes on two cores. The new version sustained 3,500/s with a p99 of 6 to 59 ms, and decided 3,300 to 4,600/s when offered 4,000 to 4,500. The overload lasts 6 s, the
timeout is 2 s, and the base load is 2,400/s. The new version had three runs.

| Offered | Goodput: first second; later ones | Seconds from the end to a p99 under 60 ms | a884166 with its own client |
|---|---|---|---|
| 10,500/s | 3,800 to 4,600; 3,800 to 6,500 | 3, 3, 2 | At 7,500/s, three runs: 1,900 to 2,800; 2,500 to 4,400 |
| 35,000/s | 2,900 to 4,000; 3,300 to 5,800 | 5, 4, 4 | One run: 1,600; 2,400 to 3,400 |
| Retry storm, 10,500/s | 2,700 to 3,100; 2,600 to 4,700 | 2, 2, 2 | One run: 670; 0, and no recovery in 5 s at 1,500/s |

So a884166 collapses only in the retry storm here. After all nodes were killed at 1,500/s, they were ready in 1.0 s, and p99 was normal 8 s after the kill. An earlier run, just after several
overloads, took 6.4 s to be ready, and 8 s later still decided only 1,150/s.

**Open.**

- Retry storms on a noisier machine had a first second of 300 to 700/s, and a second of 1,200 to 2,800.
- With IFMA, 20,000 signers and a timeout of 4 s, four clients get 11,000 to 12,500/s. 2,000 clients at three times that got 3,400 to 8,900/s, and in one of three runs under 600/s for 2 s.
  After it, the backlog drained below capacity for about 7 s, probably because a gap shrinks by only a fifth per verdict while calls wait.
- The code did not shrink. The files that hold these rules and the HTTP limits had 1,404 lines at a884166, and have 1,732: 161 more for HTTP memory, and 165 in the client.

## A spray of forgeries

6,000 forgeries a second go through verifiers that are not owners, on ten nodes and five cores. The collector now asks only a majority after a refusal below the threshold.
Cells have the mesh's CPU µs per forgery, for one key and for distinct keys. Each pair is one run.

| | bbf142f | a884166 | Five owners | Three owners |
|---|---|---|---|---|
| With IFMA | 446, 511; 434, 488 | 542, 641 | 614, 648 | 502, 506 |
| Without AVX-512 | 457, 536; 364, 521 | 802, 818 | 642, 740 | 603, 647 |
| Another key's p99 in ms, without AVX-512 | 4 to 10 | 25, 41 | 17, 22 | 7, 7 |

**Open:** that is still 1.0 to 1.7 times bbf142f, which checked a forgery once. Charging the sender was rejected unbuilt: anyone who can hand forgeries to a payment service could then pause it.

## Floods

`BenchmarkBystander` with the flood on two cores of its own, and ten nodes and the bystander on four, in one run. p99 is normally 2 to 5 ms. It was 3 to 7 ms under stalled bodies,
scrapes, unread rejections and eight other floods, and 15 to 21 under the Go client, invalid headers and pings. So most of the tails in isolation.md were the flood's own CPU use.

**Open:** responses without a window gave 35 ms, and unread votes 41. The suspects are collections that scan thousands of stacks, and five saturated nodes on four cores.
