# Direct votes

## Problem

At bbf142f a request crossed the network four times and always passed through one coordinator. A bare program with the same hops had the same
p99, so tuning could not help. Each stall of the coordinator was the client's stall, and hedging only shortened it: a paused node cost 2 to 2.5
times the healthy p99. The client also took one verifier's word for an acceptance.

## Decision

The client sends the certificate to all five owners and counts their votes. docs/architecture.md has the rules. These choices were open.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do owners that disagree exchange their facts? | The client carries them: proofs, and the longest registry size. A conflict on the key is a proof, so nothing else is needed. | A repair request between the owners. It needs new peer messages, a wait with a timeout at each owner, and a second way to verify conflicts. Not built. |
| What is an attempt? | Up to 1.7 s, in which a newer vote replaces an owner's older one. Every vote follows the start of the call, which is all that P3 and P5 need. | A new round for every repair. It would ask five owners again when one is behind. |
| Where is the window? | Per identity and group. A verifier that collects for its callers therefore keeps them apart too. | Per connection, as before. Owners would shed different requests, and three votes would rarely meet. |
| Who says how large a group is? | The client's configuration, or else several verifiers. | The first topology response. One liar could claim a group of one, and its own vote would be a majority. |
| How does a client find a key? | A lookup on the vote protocol, sent to three verifiers, whose reply has one placement and five addresses. Pages of current epochs follow in the background. | `GetTopology`. Its reply for 600 nodes exceeds the first congestion window, and it needs a connection of its own. Lookups alone would add a round trip to each client's first use of each committee, which is far more than 1% of its requests. |
| When does a client audit? | When a majority of the incarnations differs from that of its last verdict. The audit is a phase of the attempt, and keeps no state after a failure. | A sticky flag. A false alarm would then last until the client restarts. |
| How does a paused group resume? | One call at a time probes it, and the first verdict reopens the whole window. | Retrying each call on its own backoff, as before. 15,000 waiting calls then kept a mesh on one core from recovering. |

Removed with the coordinator's place on the path: the hedge estimator, site suspicion, relays through the next group, the dial budget and the
delay that coalesced writes. They are in `internal/routing` at bbf142f.

## First measurements

15 machines of 4 vCPUs with five verifiers each, six load machines, 2,000 clients, 5,000 certificates a second for 15 s. Single runs at 9ab2b92,
before the event loop changed. docs/performance.md has the final figures.

| p99 ms | Direct votes | Coordinated mode | bbf142f | Reference |
|---|--:|--:|--:|--:|
| Flat network | 10.1 | 17.2 | 12.9 | 9.2 |
| Three sites 20 ms apart, 1% loss | 28.7 | | 89.3 | 28.0 |

On the flat network the load machines decide the tail. With direct votes their own p99 ranged from 6.4 to 13.0 ms, and with the reference from 4.6
to 13.5, on the same machines. A load machine with 333 clients needs 25,000 connections, which took two processes at a limit of 20,000 descriptors.

A run with faults on one machine (3362f98) showed a healthy p99 of 12.0 ms for the five affected groups, and 11.4 to 14.4 with that machine's nodes killed,
restarted, paused, on a disk capped at 50 operations a second, or delayed by 50 ms. Two faults were visible:

- A refill of five empty disks gave 116 ms, in every group and on every load machine.
- The return of a site that had been cut off gave 829 ms. Each load machine made 8,000 handshakes at once, and its send lag reached 800 ms.

## CPU on those machines

Microseconds per certificate over all verifiers, with 600 clients. The reference used 741 to 758, and bbf142f about 1,540 with 2,000 clients.

| Build and setting | CPU |
|---|--:|
| Direct votes with a goroutine per connection (9ab2b92, 2,000 clients) | 1,842 |
| One polling thread (8d5b4cd), two runs | 1,767, 1,735 |
| The same with `GOMAXPROCS=1` | 1,814 |
| The same, waiting for a commit in the kernel | 1,754 |
| The same with Linux AIO and `GOMAXPROCS=1` | 1,596 |
| The same without equivocations | 1,707 |
| The same with 100 signers instead of 20,000 | 1,563 |
| 739b756, which gave each of the five nodes four threads | 2,071 |
| The same with huge pages for heap and text | 2,021 |
| The same with `GOMAXPROCS=1` | 1,791 |

A profile of one owner was half kernel and half user code, and flat: signatures were 13%. A wrong guess was that TLB misses under nested paging made
the user code slow. Huge pages changed nothing.

## Later runs

docs/performance.md has the final figures. Pacing the comparison of a refilled log took the refill from 116 to 8.4 ms, and pacing the clients' handshakes
took a site's return from 829 to 11.6 ms. The second run also had twice the load machines, so neither gain is isolated.

A same-site coordinator was not measured with the product. Direct votes matched the direct reference between sites, and that is one round trip.

A short-lived client used to exit before its last two handshakes ended. Those owners could then endorse a second digest before anti-entropy brought the
first, and a refusal listed both. `Close` now waits up to 250 ms after the last verdict.
