# One experiment on many machines

## The question

Do 600 verifiers in three sites decide 300,000 certificates a second from 10,000 identities, with every answer right, through a spray, an epoch roll and the loss and return of a site?
One machine cannot say: the verifiers alone need about 250 cores, and the clients hold 6 million connections. A slice of 5 groups with the same load per machine comes first, and sizes the whole.

## Problem

`qcmesh check` needed every shard's history, and 95 million requests are about 3.5 GB. Each file also repeats the population, which is 3 MB. The machines allow 64 MiB per copy.
Both digests of a conflict came from one shard, so only the spray tested P1 between machines.

## What a shard exports

| Option | Why not, or its size |
|---|---|
| Each shard's own report | Percentiles do not merge, and nothing compares two shards. |
| A reduced history: the shared keys, and the requests that witness each extreme time | It would reuse the whole checker, but needs the population, whose 20,000 public keys alone are 640 KB per shard. Not built. |
| **A summary** (chosen) | 30 KB for a run of 50 s |

A summary has the shard's own findings, a histogram per second, all requests for contested and sprayed keys, and five times per planned equivocator. The rules for one key run unchanged
on the shared requests. P3 needs only the earliest answer that showed the evidence as stored, and the latest start of an acceptance that counted the signer: if any pair breaks the rule, that pair does.
The same holds for P4, for false evidence and for listings. `TestMergeBreaksTheSameRulesAsTheWholeHistories` compares the two checks on 300 random runs.

**Wrong guess:** that both always name the same rules. Once two digests are accepted, some rules follow only the first, and a shard that has just the second finds more.

An acceptance within the clock skew after another shard saw the evidence stored is not found by either check. The shards that send the conflict probe that window on their own clocks.

## The generator needed no streaming

I expected to replace signing ahead. But a process has 20,000 descriptors, so it holds at most 33 clients of 600 verifiers, and the run needs hundreds of shards anyway.
One of 400 signs 232,500 certificates in 22 CPU seconds and 226 MB (AMD EPYC, a loaded machine). That is 11 s on two threads, and costs the timed part nothing.

## The time to store evidence had a gap

An owner delays its vote for at most a second, and the last re-check came 500 ms after the conflict. Evidence that took longer was next seen by the listing at the end of the run.
That probably explains the 30 to 39 s of [the runs with faults](checked-runs-at-scale.md), which lasted 30 and 40 s. Re-checks now follow after 1.5 s and at doubling delays, so a longer time is at most twice too high.
A rehearsal then showed 35 s for the signers of the spray, whose first shard had got only holds. The sprayed key is now re-checked too, and another shard's answer counts, plus the clock skew.

## Rehearsals on four shared CPUs

They test the procedure, not the speed. None had a violation or an unresolved request.

| Set-up | Found |
|---|---|
| 12 verifiers and 4 shards in eight network namespaces; a spray, a roll, and a site cut off, and later killed and restarted | The gap above |
| 30 verifiers, and 4 shards of 15,000 connections each | A shard has about 450 MiB. |
| 12 verifiers and 400 shards | The merge takes 0.6 s. Half of the shards opened no connection in advance, because their first lookup timed out among the others' handshakes. They now retry. |
| 600 verifiers | They were not ready after two minutes: starved of CPU, they took it for a pause and recovered again. No load was sent. |

## Two slices

Both had 30 verifiers on six machines of 8 vCPUs in three sites, 20 ms apart with 1% loss, and 15,000 certificates a second from 10,000 clients for five minutes. The processors are AMD EPYC with IFMA, and each machine's packets
pass a software tunnel. Each run checked 4.9 million requests, and had no violation. The clients of the site that was cut off kept sending.

| | 87731080, 5 load machines of 8 vCPUs | ce31de1c, 7 of 5 vCPUs |
|---|---|---|
| CPU time that the host withheld from the verifiers' and the load machines: mean (worst machine) | 9% (12); 8% (12) | 26% (39); 17% (28) |
| p50 and p99 of the whole run, ms | 25; 172 | 62; 1,008 |
| p99 of the first 50 s; the spray; the roll | 44; 36; 33 | 1,573; 1,343; 270 |
| p99 while a site is cut off, from the sixth second; in the 9 s after its return | 74; 1,130 | 524; 319 |
| p99 while it has no power; in the 20 s after its restart | 73; 107 | 1,589; 1,294 |
| New certificates that timed out after 10 s, of 4.5 million | 3 | 876 |
| Conflict to stored evidence: p50, p99, ms | 139; 524 | 343; 1,367 |
| CPU per certificate, µs: verifiers; their machines; clients with the generator | 800; 1,443; 710 | 870; 1,354; 731 |
| A verifier's RSS, MiB: mean, highest | 255; 354 | 223; 360 |

**What broke first** was a load machine's tunnel, with its CPUs 40% busy: [congested-paths.md](congested-paths.md). The second slice has that fix and 74% of the packets per load machine, but the
host withheld so much that its latencies compare with nothing. One load machine lost 58% of its CPU time in the first 50 s, and recovered. The return of the site was shorter, although the machines were slower.

**The second slice's timeouts** came at the restart: 851 within 20 s, 793 of all in one group, and most in three separate seconds, from all shards alike. The restarted machines lost up to 66% of their CPU time, abandoned 215,000 handshakes,
and needed 35 and 52 s to finish their recovery. The other four owners should have sufficed. But if one of them held a call as overloaded, the call waited for the handshakes instead of being repeated,
until its timeout. A unit test shows that, and it is fixed. The summaries have no reasons for holds, so that it caused these timeouts is an inference, and no slice has run since.

## Five more slices

The questions: do the fixes remove the collapses, and which machines does the whole run need? One machine does not reproduce the collapses. Each slice ran for five minutes with 10,000 clients and
3,000 certificates a second per group, a cut of 40 s and a power loss of 30 s or more. None had a violation.

| Commit | Verifiers' machines; load machines | Steal on the verifiers' machines: mean (worst) | Timeouts | p99 ms: quietest phase; cut; return; no power; restart | Found |
|---|---|---|--:|---|---|
| c936f9a7 | 6 × 8 vCPUs with 5 each; 7 × 5 | 17% (32) | 27,825 | 38; timeout; 3,834; 508; timeout | Clients retransmit into the lost site, and 177,000 handshakes are abandoned at the restart. |
| First [silent sites](silent-sites.md) | The same | 16% (23) | 121,526 | 70; timeout; timeout; 207; 356 | The restart is fixed. Early pings saturate one needed machine, and clients then replace their connections to it. |
| f538ed55 | 15 × 3 with 2 each; 12 × 3 | 8% (46) | 112,297 | 43; timeout; timeout; timeout; 754 | Small machines cost 1,850 µs per certificate instead of 1,350. One slow machine caused the timeouts, in its two groups. |
| 52c70078, with congested hosts | 6 × 8 with 4 each; 4 × 8 | 6% (10) | **0** | 31; 121; 58; 75; 147 | This became the ratio of the whole run. |
| e29c8410 | The same | 16% (51) | 414 | 52; 942; 139; 393; 414 | A load machine with over 50% of steal had a p99 of seconds, and recovered. |

In the last one, a further machine was killed and restarted while the site had no power. Its groups decided again within 4 s, p99 exceeded 1 s for about 9 s, and 44 calls timed out.

A rehearsal then checked the procedure with 600 verifiers on nine machines, 250 clients and 7,500 certificates a second. It had no timeout, and the busiest group had 1.24 times the mean.
Its first attempt sent nothing, because `--rollover-at` was given twice.

**Not chosen: 128 stripes.** They spread one hot committee evenly over 100 groups, but every committee would then have keys in every group, and the restore of one group would seal all epochs.
The default mix needs no more than 48, and a hot committee can have its own `stripeCount`.

## The whole run missed the target

At 3dad2661: 600 verifiers on 150 machines, and 10,000 clients in 420 shards on 105, all with 8 vCPUs and IFMA. It took 427 core-hours. The site was cut off from second 126 to 166, and had no power from 206 to 236.

| Seconds | 0 | 20 | 50 | 90 | 120 | 140 | 200 | 290 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Acceptances a second, thousands | 242 | 198 | 172 | 145 | 155 | 108 | 134 | 126 |

| | |
|---|---|
| Checked | 95 million requests of 409 shards, with no violation. One shard was not ready in time. Ten had not ended two minutes after the load, and their answers are unchecked. |
| New certificates | 43.9 million accepted, and 43.7 million timed out. p99 is the timeout in every phase, and 92 s with the generators' lag. |
| Conflict to stored evidence | 331 ms at the median in the first 50 s; 6 s and 254 s (p50, p99) over the run. The clients never saw 183 of the equivocators confirmed. These times include the collapsed clients' own delays. |
| Verifiers | 39% of their machines' CPU time, 13% of steal, and at most 385 MiB. 20 machines lost over 30% in the first 50 s. |
| The 42 load machines that never congested | 5 to 9% of timeouts. In the two phases without a fault after second 180, the best 40% of all shards had a p99 of 37 to 147 ms. |

**What broke first was the tunnel of the load machines, in the warm-up.** It is one thread, and already took 90% of a CPU in the slices. With 150 peers instead of six, a load machine
sent 100,000 segments a second for the same load, against 63,000. So there was no slack. 14 machines congested before the timed part; the host withheld a median of 37% from those, and 6% from the 42 that never did.

**The product's fault is that such a machine did not recover.** 50 had congested by second 90, and 49 of them were still down at the end.

1. TCP's retransmissions reached 30,000 to 70,000 a second. They continued through 10 s without any load.
2. After about 25 s the clients replaced their stalled connections. The handshakes timed out and were repeated: the verifiers logged 5.9 million failed handshakes, and 10,000 of a machine's 57,000 connections were left.
3. From the epoch roll on, those machines' clients used up to all eight CPUs, and sent almost nothing.

**Wrong guesses.** That a slice with the same load per machine predicts the whole: the tunnel's cost grows with the number of peers. And that the rehearsal with 600 connections per client
covered the clients: nothing congested in it. A throttled load machine during an epoch roll would have shown steps 2 and 3 for 5 core-hours.

## One throttled load machine

The question after the whole run: does one of its load machines recover from congestion, before and after the fixes? 96 clients send 2,857 certificates a second to 600 verifiers, and the machine is capped at
60 Mbit/s, about half its need, for 30 s. At 375fd053 and without a roll, 30% of the calls in that time were accepted, 22,000 connections were replaced, and p99 was normal 15 s after the cap's end.

Two fixes followed: [a bound on handshakes with a window across all groups](handshake-budget.md), and [lookups that share one probe](../bugs/lookups-without-answers.md). The old and the new clients then ran side by side on two machines, both capped for 50 s, with a roll in that time. One run:

| Clients | Accepted during the cap | Retransmissions a second | Connections left of 57,000 | Timeouts after the cap | p99 is normal after, s |
|---|--:|--:|--:|--:|--:|
| 375fd053, with up to 22% steal | 16% | 57,000 to 72,000 | 32,000 | 2,226 | About 20 |
| With both fixes, and up to 46% | 46% | 15,000 to 22,000 | 55,000 | 0 | About 12 |

The old clients also recovered here, because the cap's end gave them slack, and their CPUs did not saturate. So this shows that the fixes shed the work of steps 1 and 2, but not that the whole run
would now pass: its load machines would still have no slack. It was not repeated. A repetition needs twice the load machines, or a real network.
