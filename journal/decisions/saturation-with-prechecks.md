# Saturation with prechecks

## Problem

With [prechecks](client-prechecks.md), one group of six on 16 vCPUs stopped at about 55,000 certificates a second, with a quarter of those vCPUs idle. The rules of
[saturation.md](saturation.md) date from when signatures were 80% of an owner's time. Profiles on eight shared CPUs, without AVX-512, showed:

| Where | Finding |
|---|---|
| An owner | Signatures are 19% of its time. The rest of a vote runs on the one event loop, whose profile is flat: the record 19%, sending 11%, admission 9%, the list of signers 7%. |
| Declines | Comparing and copying a declined record costs as much as a prechecked vote. |
| The client | Signatures are 45%, writes 20%, and reads with the count of votes 20%. Each call started a worker for its own precheck, up to one per thread. |
| A stall of the client | The prechecks' queue held 16 ms of calls. The rest went unchecked to the owners, at six checks each, just when the machine was short of CPU. |

## Options

64,000 a second were offered for 3 s, from 16 clients, on a 32-vCPU AMD EPYC without IFMA. The rows alternated three times. **The host withheld 2 to 13% of the CPU time
in a round, unevenly, so only the best run of each row says much.** All rows but the first have the [new order of the backlog](backlog-order.md). The code is `bench/rejected/saturation-variants.patch`.

| Variant | Thousands of verdicts a second | Verifiers' CPU, µs | Generator's CPU in the best run, µs |
|---|---|---|--:|
| Before | 15, 49, 55 | 507, 225, 216 | 189 |
| The new order alone | 37, 39, 48 | 274, 261, 247 | 195 |
| The backlog resumes in batches of a sixth of the window; not kept | 51, 53, 51 | 213, 217, 225 | 178 |
| The client defers its writes | 38, 35, 54 | 274, 251, 205 | 190 |
| That, and prechecks in batches | 43, 57, 59 | 281, 202, 185 | 169 |
| **Those two, and no declines of prechecked requests** | 53, 39, 56 | 191, 224, 180 | 170 |
| Those two, and every client omits the owners that decline; not kept | 41, 59, 43 | 267, 200, 274 | 169 |
| That, and the batches of the backlog; not kept | 33, 38, 39 | 259, 280, 242 | 149 |

With declines, a disturbed run costs 240 µs or more, probably because the copies fall behind and the owners then both vote and copy. Their best runs also leave copies for after the run.
Without declines every record is at six owners at once, and a call has two spare votes.

## Decision

| Change | Bound |
|---|---|
| An owner declines a prechecked request only from a queue time of 60 ms | That still relieves an owner that is slower than its group. With over 256 identities it declines from 10 ms, because that is the first signal of a [burst](overload-control.md). |
| A link with 32 open requests defers its frames | An eighth of the open requests, and 2 ms. The variant above counted all open calls of the client, which would delay a gateway with many groups for no gain. |
| Once they use half of the threads, prechecks wait for a batch | Two calls per running worker. Waiting from the third worker on saved 55 µs at 22,000/s, but p99 was 12.7, 8.9 and 9.6 ms instead of 10.1, 7.0 and 6.9. |
| The prechecks' queue is eight times as long | 512 calls per thread; not measured alone |

Three alternating runs of those changes, with the earlier rule for batches, on the same kind of machine:

| Offered | Before: thousands of verdicts a second; p99 ms | After |
|--:|---|---|
| 54,000 | 49, 53, 54; 2,000, 71, 59 | 52, 53, 53; 193, 118, 90 |
| 60,000 | 47, 53, 50; the timeout | 54, 54, 54; 1,763, 2,000, 1,201 |

So they keep the rate under overload and disturbance, and save a tenth of the CPU time, but **the limit stayed at 54,000**. Just below it, p99 is higher without declines.

## The event loop

A group of one owner on three CPUs of its own showed the limit: its loop was 90% busy, mostly with cache misses. Two changes shorten it.
The last column is the time to dispatch 420,000 checked requests on the loop, in two alternating runs on a Zen 5 with IFMA.

| Change | Why | Seconds |
|---|---|---|
| None | | 1.80, 1.87 |
| Prefetch the members, their IDs, the key's index slot, and the next vote to send | Each vote lists nine IDs, which lie anywhere in the heap. | 1.65, 1.70 |
| Also let the worker authenticate the record of a re-check | A re-check with other signers left about two stored signatures to the loop, in a batch of their own. | 1.57, 1.33 |

The worker gets a copy of the unverified set with the request's second check. The loop treats that copy like the request's own verified statements: it skips only signatures with the same digest
and bytes. So a record that has changed meanwhile, or a forged one, is checked on the loop as before.

Both together, in three alternating runs without IFMA. The host withheld 0.2 to 2% of the CPU time.

| Offered | Before: p99 ms; requests without a verdict | After |
|--:|---|---|
| 22,000 | 7.3, 6.5, 6.9; none | 7.9, 6.5, 6.3; none |
| 56,000 | 296, 195, 196; none | 48, 54, 36; none |
| 62,000 | 2,000, 2,000, 1,077; 960 to 2,989 | 233, 230, 98; none |

Not kept: a free list that prefetches its next value, and admission keys without padding. The first would link assembly into the public packages, and neither gain was isolated, because the host withheld
5 to 15% of the CPU time in five of six runs. The sixth had both, and sustained 67,000 a second at a p99 of 190 ms, while the etcd peer decided 36,900 of 42,000.

With IFMA, on four shared CPUs for the servers and four for the load, `cmd/compare` found 30,800, 30,200 and 25,500 a second, against the peer's 11,500, 12,700 and 13,500.

**Twice the peer's rate without IFMA, and three times with it, are missed.** Without IFMA the limit is still the one loop. Its largest remaining parts are reading and decrypting, and the second pass of a re-check.
