# Connections after a partition or a restart

## The problem

A connection closed after 5 s without an acknowledgement, and so after one lost keep-alive probe. Calls then waited for dials whose SYNs were
in exponential backoff. After a restart, each client dialed all five owners, although a verdict needs three.

## Method

One group, 2,000 clients and 333 certificates a second on one shared machine over loopback: four CPUs for the verifiers and two for the clients.
Each figure is the p99 of one second in one run, so small differences mean nothing. Figures for older kernels come from a build without the line that sets `TCP_RTO_MAX_MS`.

## Partitions

Clients lose two owners for 30 s, and then two others. The table has the worst p99 in ms during the second cut.

| Mechanisms | Second cut 2 s after the heal | At once |
|---|--:|--:|
| Replacement of stalled links | 50, and 35 to 40 throughout | 56, and 33 to 39 throughout |
| Also a retransmission timeout of at most 1 s | 22, on a busy machine that had up to 47 in the first cut | 59 for one second, then 2 to 7 |

A replacement is dialed beside the stalled link, which closes only when the new one has connected. Closing first was rejected by reasoning: with 1% loss,
every call that loses a packet would close its links to a cut site, and few would outlast a long partition.
Silence alone does not make a link stalled before 1.7 s, because an overloaded verifier would then get a handshake from every client.

## Restarts

All five owners are killed at second 5, and started at second 10.

| Version | Last second with a p99 above 50 ms |
|---|--:|
| Before | 19 |
| Majority first, as first written, without session resumption | 19 |
| With resumption, but spare links are not postponed | 13, 12 |
| With resumption and majority first | 12, 11 |

The first version gained nothing. Two causes were found by reading, and fixed together. A handshake counted as late after 500 ms, which in a storm all are,
so calls dialed all five owners anyway. And a client without a verdict yet counted as new, and a new client dials all five.

## Review

- **The audit before a re-check** was decided once, at the start of an attempt, and two paths that open links later were guarded. Others were not: an owner that was
  skipped in its backoff and is then needed, a repair, a declined request, and a coordinator. One request to a rolled-back owner writes the lost mark again, and
  the next audit passes. The check is now in the one function that sends requests for votes, and compares the link itself. It also audits less: before, each re-check
  of a client with only a majority of links audited, and dialed the other owners.
- **Links between verifiers** were kept for 5 minutes on kernels with `TCP_RTO_MAX_MS`. A peer that returns at another IP address, as a pod does after its machine has failed,
  would have got no reply for that long. A verifier has few such links, so it now closes a stalled one after about 2 s on every kernel.
- **The mutant in which a half-filled disk abstains from an audit** survived. Its scenario used a call with retries, and the first reply that confirms every fact ends an audit. In
  each seed the fourth attempt or a later one got such a reply before the abstention, so only the random delays had caught the mutant before. The new scenario makes one attempt,
  and lets only that disk answer. It failed without the mutant too: a read that another read's callback had started was dropped from the coordinator's list, so that
  disk never answered an audit of two old keys.
- **An owner's rejection** counted once for the audit and once for the vote, so two owners could end a call for good. Rejections now count by slot.

## A kill

Two owners are killed, and started 7 s later. From here on the stores are in memory, and other work kept the machine busy. A second load process with four
clients saw 4 ms in the second in which the one with 2,000 saw 100, so the cause was in the client. Its profile showed one poller closing 4,000 sockets while votes waited behind them.

| Poller | p99 in ms in the second of the kill, alternating | The second before |
|---|--:|--:|
| Closes each failed connection at once | 92, 102, 116 | 2.0, 3.0, 3.2 |
| Closes four per pass | 9.7, 5.4, 6.6 | 1.8, 2.4, 2.6 |

That is still over 1.25 times healthy. The seconds with three owners have 4 to 8 ms, because every vote is then needed.

The 43 ms at the return of those owners did not repeat on a quieter machine: the worse of the first two seconds had 4 to 11 ms in eleven runs, against 2 to 8 during the absence.
Runs with CPUs that were shared with other busy programs had 33 and 35 ms, and the small process saw most of that too. No change was made for it.

## A deployment

A client dialed nothing before its first call, which may come seconds after its start. `New` now runs `Connect` in the background. With 15 verifiers on separate machines in three sites
20 ms apart, p99 by second since a client's start went from 163, 113, 69, 50, 46 ms to 145, 31, 32 ms, in one run each.

## A site's return and a restart under load

One group has 2,001 clients in three processes. A site is two owners and a third of the clients, and is cut off for 20 s. A restart follows an outage of 5 s.

| Change | On loopback, each with the rows above it | Kept |
|---|---|---|
| No optional request on a link that has answered nothing for 1.7 s | Site, 4,000/s, the other clients' p99 per second: from 838, 236, 127, 59 ms to 553, 103, 8, 3 | Yes |
| A window restarts at 1/32 of its backlog | Site: 57, 48, 31 ms. Restart, 1,667/s, the second second: from 332 and 140 ms to 450 and 335 | No |
| Handshakes yield once per millisecond, and not before each step | Restart: 227 and 205 ms. Their share of a verifier's thread rose from 18% to 23%. | No |
| A new call ends a pause after 200 ms | Restart: 255 and 167 ms | No |
| A link is late only if it is stalled or slower than the first voter | Restart: 191 and 145 ms, and 6,370 connections in place of 6,740, of which 6,003 are needed | Yes |
| Spare owners are dialed within 4 s of a verdict at the usual latency | 9,808 connections 7 s after the restart in place of 6,750, at the same p99 | Yes |

The first five rows together gained nothing on separate machines, in one run on busy hosts. So they were removed one at a time with a round trip of 20 ms, added by a TUN device, and five verifiers on three CPUs.
Runs of one version differed by a factor of three there. The restart's third second had 88 ms without the small window and 347 and 1,633 with it, probably because
small windows make small batches. The time slice and the short pause changed nothing: 2,560 to 3,315 ms without either, and 3,181 and 4,266 with both, on a busier machine.
The three are in bench/rejected/outage-pacing.patch.

## A second review

It found no wrong answer, and no resumed session that a full handshake would have rejected. It found three faults of progress. The figures are from 60 verifiers on
one busy machine, with two owners of each group behind a packet filter, in three alternating runs.

| Fault | Change | Before | After |
|---|---|--:|--:|
| The limit assumed that the program holds at most 32 descriptors. With more, spare links kept those that majorities needed, and calls got holds that hid the cause. | `EMFILE` or `ENFILE` closes the spare links for 10 minutes (now 10 s, doubling to 10 minutes), and is the call's error. | 19, 13 and 9 of 40 calls decided in 1 s, with 50 free descriptors | 36, 37, 35 |
| `Connect` waited 2 s per group and pass for owners that answer no SYN. | It waits 250 ms for those. | 8.0 s | 1.0 s |
| At the minimum limit no link is spare, so one connected owner that abstains held its group. Random schedules with a limit found it, in 1 of 1,500. | The least recently used idle link is evicted. | Undecided | Decided |

Wrong guess: a first measurement showed no fault, because the garbage collector had closed the files that were meant to use up the descriptors.
`load` used to ask the kernel at the end of each call, which named the cause for 6 of 82 unresolved requests. It now takes the call's error.
The clients of one process do not release links for each other.

## Open

- After a site's return, its backlog delays the other sites' clients for one to three seconds: 93 ms against 30 on separate machines. A verifier serves 667 waiting clients in round robin.
  Serving a client's only open request first, as fq_codel does for sparse flows, is not tried.
- [separate-machines.md](separate-machines.md) has the later changes, and the final figures.
- After a restart of 15 verifiers, p99 is normal about 2.3 s after they are ready. Their CPUs are busy with the backlog, and resumed handshakes take only a fifth.
- A stalled link that no call needs stays open for 5 minutes, also if its owner has moved to another IP address.
