# Credits for heavy clients, and forgeries

This replaces the pacing of [overload-control.md](overload-control.md). All runs are `bench/cmd/overload` on a 32-vCPU AMD EPYC without AVX-512 IFMA, with fsync and TLS.

## Problem

One run of 9ab59b9 each. The generator was not the limit: its send lag had a p99 of 1 to 2 ms.

| Six owners on | Burst: goodput; light p99 | Storm: the same | The burst's goodput by second |
|---|---|---|---|
| Two vCPUs | 50%; 4 s | 20%; 2.5 s | 3,254; 4,005; 2,236; 1,192; 390; 1,290; 2,558; 3,981 |
| Six vCPUs | 83%; 0.25 s | 79%; 0.23 s | 10,660 to 18,093 |

A paced client heard of the load once per batch, about a second after it had chosen its gap. No gain is stable with that delay when the owners' speed
varies, so the queues swung between empty and hundreds of milliseconds. Light clients were paced too, by a share that was computed from the collapsed rate.

## Options

| Option | Finding |
|---|---|
| Each answer reserves the client's next time slot | Not built. The reservation is as old as the gap was, so a 10% error in the rate is still a queue of 200 ms. |
| A deep queue at the owners, and no pacing | Not built. It keeps the owners busy, but no call with a timeout of 250 ms finishes. |
| A deadline in each request | Not built. With a short queue, the client can skip the calls that would expire. |
| **Credits**: a heavy client waits in one owner's queue, and sends a batch when told | Chosen. The feedback takes one round trip, at one more packet each way per batch. |

A credit returns when all its calls have ended. So the credits of all owners bound the group's open calls, whichever owner is slowest.
A client is light by the rate at which its calls arrive, not by its backlog, so new calls pass an old backlog once a burst ends.

## Steps

One run each. The model is that of `flow/model_test.go`, with 2,000 clients, and costs that vary by 30%.

| Change | Without it | With it |
|---|---|---|
| The fair gap is at most 300 ms, unless light clients keep waiting (model, 5,000/s) | Light p99 of 2.5 to 4 s in the first four seconds | 1.1 s, 0.5 s, then 14 ms |
| The issuer also counts a credit's duration beyond the shortest (two vCPUs; `bench/rejected/credits-by-queue-time.patch`) | Burst 53%, storm 11% | 71%, 93% |
| A credit that returns after its lease still reports, and no lease ends while the owner is behind (one shared CPU) | The limit doubled at each lease's end, and light p99 stayed near 500 ms | 51 to 106 ms from the third second |
| A hold no longer makes a client heavy, and each of over 256 identities may have only one request open as a light one | Light clients timed out for up to five seconds | 1.0 s, 0.19 s, then 67 to 116 ms (one shared CPU, 1,000 clients) |

**Wrong guesses.** The model showed none of the last three rows. With prechecks a request waits in sockets, for its commit and for a CPU more than for a signature worker,
so the queue time missed most of the latency. And the first lease of 100 ms was shorter than any credit at a burst's start, so the issuer never learned their duration.
A hold made a client heavy to end a collapse of the model with 10,000 clients at 5,000/s, where it raised goodput from 1% to 31%. On real nodes it made light clients time out.

## Result

Six owners on two vCPUs, with prechecks. The first two columns alternated three times. The host withheld 0.4 to 9 s of CPU time per run.

| | Pacing, 007b3f0 | Credits; a hold makes a client heavy |
|---|---|---|
| Capacity, thousands a second | 7.9 to 12.6 | 11.8 to 12.4 |
| Burst: goodput, % | 90, 83, 70 | 73, 87, 110 |
| Light p99, ms | 583; 908; 1,105 | 4,001; 3,372; 767 |
| Recovery of the burst's clients, s | 4, 4, 5 | 2, 1, 1 |
| Storm: goodput, % | 40, 40, 40 | 50, 43, 63 |
| Light p99, ms | 806; 806; 4,000 | 3,609; 4,001; 4,000 |

Then a hold stopped making a client heavy. Three further alternating runs, with more CPUs for the generators and 0.7 to 8 s withheld:

| | Pacing, 007b3f0 | Credits, cade5d7 |
|---|---|---|
| Capacity, thousands a second | 7.5 to 13.0 | 12.6 to 15.1 |
| Burst: goodput, % | 64, 49, 83 | 61, 57, 67 |
| Light p99, ms; after the first second | 2,256; 2,035; 1,290 and 1,614; 1,752; 170 | 746, 872, 899 and 79, 128, 115 |
| Recovery of the burst's clients, s | 4, 5, 4 | 2, 2, 2 |
| Storm: goodput, % | 21, 24, 45 | 51, 57, 63 |
| Light p99, ms; after the first second | 413; 1,187; 880 and 217, 535, 134 | 873, 596, 587 and 103, 75, 82 |

**The goal of 85% is missed, and the burst's share is no better than with pacing.** The capacity rose by other changes between the two commits. Goodput is under 25% in the first second,
and mostly 55 to 90% from the third. The credits probably keep the owners' batches shorter than 16 clients do; that was not isolated. The storm's generator lagged by up to 0.1 s, which is much of its timeout.

Three later changes were not measured on real nodes. A client with over 16 open calls keeps its window. An identity now holds one credit per owner, and an owner has at least two, because one identity could keep all credits of an idle owner with false reports.
And the share assumes at least 1,000 requests a second, because the simulator showed a lone client paced at the start of its burst.

## Forgeries

Forgeries for distinct keys came from the clients of the valid load, as they would if someone fed them to the payment services. They filled those clients' windows,
so valid calls waited behind them until their timeout. No order at the owner helps, because it cannot tell them apart before it has paid for the check.

So the first party that finds a forgery stops the next ones. An owner holds them beyond 200 a second, and says why. For a second, the client or forwarder then checks
two signatures of each call, and holds the forged ones itself. A sender that goes on is charged 2 ms for each, and is not read. Pausing every such identity was rejected by
reasoning: it stops its valid payments too. One rate for all identities means that another's rare forgery may get a hold instead of a refusal during a spray.

15,000 forgeries a second beside 2,000 valid certificates, with twelve nodes on four vCPUs. 007b3f0 alternated three times with the build that has credits. The healthy p99 was 4 to 10 ms.

| p99 in ms | Before | After | Its first second | Its worst later second |
|---|---|---|---|---|
| By direct votes | 4,002; 4,001; 4,001 | 231, 226, 218 | 281, 282, 274 | 34, 29, 35 |
| Through every verifier | 4,001; 4,000; 4,000 | 206, 217, 120 | 263, 263, 151 | 7, 7, 8 |

**The goal of twice the healthy p99 is missed**, mostly in the first second: each of the 200 clients sends forgeries until its first hold returns.

**The budget's burst was much of that.** No hold was sent before each owner had refused 200 forgeries, and a queue had formed by then. Two alternating runs on four shared CPUs
of a Zen 5 with IFMA, at a healthy p99 of 4 to 11 ms:

| p99 in ms; times healthy | A burst of 200 | **A burst of 32** |
|---|---|---|
| By direct votes | 28, 32; 3.3, 3.6 | 9, 16; 1.1, 2.3 |
| Through every verifier | 69, 67; 7.8, 19 | 50, 23; 4.7, 3.2 |

A forwarder still needs a hold for each identity, so 200 clients at twelve verifiers send over 1,000 forgeries first. Holding the forgeries of all identities after one hold was not
built: a rare forgery of another identity would then get no verdict during a spray. A request that declares itself a forgery, so that owners can hold it unchecked, was not built either.

A retry now has its own turn at a sprayed key, so a Go client or a gateway gets a verdict there while it sprays. In one noisy run with forgeries at one key that took 68 and 104 ms,
where it had taken 3.5 s or a timeout. A gRPC or JSON caller at a verifier cannot mark a retry.

## Open

- **A burst's first second.** No client has had an answer, so each sends about four requests, and 2,000 of them overflow the queue. A client could stop when none of its open calls has
  had any reply. That changes the holds of a partition, and was not built.
- **Far more clients than calls a second.** The model does not recover from 10,000 clients that each offer 1.5 calls a second to a group of 5,000/s. With 25,000/s it kept 90%.
