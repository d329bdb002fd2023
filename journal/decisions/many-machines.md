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

## A third slice

The question: with little steal time, do the fixes for congested paths and for held calls remove the two collapses and the timeouts? It also shows whether the hosts are quiet enough for the whole run.
Further slices ask the same of each candidate fix, because one machine does not reproduce the collapses.
A last rehearsal asks whether the procedure works with 600 verifiers and clients of 600 connections each, at a fortieth of the rate.
A last slice checks the build of the whole run, and asks what one more restart costs while a site is lost.
After the whole run, the question is whether one load machine of that run recovers from 20 s of congestion, before and after the fixes.
