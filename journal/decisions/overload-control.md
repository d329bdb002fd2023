# Overload from thousands of clients, and sprays

[Credits](credits.md) have since replaced the pacing below.

## Problem

At three times its capacity from 2,000 clients, a group kept about a third of its goodput, every other client timed out, and a retry storm brought goodput to zero.
The rules lay in six files of the coordinator and in the client's flow, with two definitions of a light client.

A profile of six owners under that load had 45% of the CPU time in sockets and TLS, and 15% in signatures. So a hold or a decline costs almost as much as a vote, and
no rule at the owner can help unless the clients stop sending. It also showed that the backlog was invisible. The loop read 128 connections per pass, so the
requests waited in epoll's ready list, in which a light client has no priority, while the owner's own queue was short.

## Design

| Rule | Why |
|---|---|
| A pass reads 1,024 connections | The backlog then forms in the queue, which measures and orders it. |
| Each answer has its queue time, the equal share and the identity's class | A client with one answer a second cannot search for its rate in small steps. |
| Light identities go first | Light means: no backlog in the client, and at most four requests open, and at most eight beyond the equal share. |
| Below a window of four, a token bucket paces the client | One open request from each of thousands of clients is already too many. |
| A paced client sends four requests together, to only a majority | Goodput can reach that of 16 clients only if packets carry several requests, as theirs do. |
| Two declines stop a window's growth | They arrive long before the votes of a backlog. |
| A call that has timed out keeps its room until its votes arrive | Otherwise callers with short timeouts never see a load. |
| The client believes the second highest load, and avoids the slowest owner | One owner cannot slow a client, and its queue does not grow without bound. |
| Votes are held after 0.75 to 1.2 s, and a client asks other owners after 750 ms | At 250 ms and 100 ms, a third of the requests were held, and each hold or repeat added load. |
| A sprayed key serves each identity once a second, and 128 in all | The rest are held unchecked, and forwarders hold them without asking the owners. |

The adaptive limit on open requests and the displacement of a flooder's request are gone. The window replaces the first, also for HTTP callers, and half of a key's 256 requests are kept
for identities without another.

## Each rule alone

The model at a capacity of 12,000/s with 2,000 clients, one seed, with the constants of 755fc4d. Goodput is from the second second on, and then in the first. The light clients' p99 is
from the third second on, and then over the whole burst.

| Without | Burst: goodput, % | Light p99, ms | Storm: goodput, % | Light p99, ms |
|---|---|---|---|---|
| Nothing | 95; 65 | 17; 472 | 91; 24 | 17; 487 |
| Pacing | 3; 28 | 4,000; 4,000 | 1; 3 | 4,000; 4,000 |
| Batches | 66; 61 | 26; 492 | 65; 22 | 26; 499 |
| Priority for light identities | 93; 21 | 139; 1,291 | 80; 2 | 122; 1,958 |
| The count beyond the share, in the definition of light | 78; 65 | 19; 470 | 75; 23 | 18; 487 |
| Asking only a majority | 87; 62 | 18; 492 | 87; 19 | 21; 488 |
| The stop at two declines | 89; 5 | 17; 1,286 | 85; 2 | 18; 1,631 |
| The room of a call that has timed out | 95; 65 | 17; 472 | 30; 3 | 18; 843 |
| Avoiding the slowest owner | 90; 64 | 18; 481 | 43; 24 | 19; 482 |
| Jitter | 93; 62 | 18; 477 | 79; 21 | 18; 480 |
| 1,024 reads per pass | 97; 65 | 17; 612 | 73; 11 | 18; 650 |
| The equal share as a bound | 95; 65 | 17; 471 | 94; 23 | 17; 510 |
| The longer wait of votes | 96; 65 | 16; 472 | 92; 24 | 18; 481 |
| Equal priorities at all owners | 95; 65 | 17; 472 | 91; 24 | 17; 487 |

The last three gain nothing here. The bound mattered at 8,000/s, and the longer wait with real nodes. The priorities are kept for callers that ignore the load.

## Real nodes

`bench/cmd/overload` on a 32-vCPU AMD EPYC without AVX-512 IFMA, with fsync and TLS, in three alternating runs. The burst and the storm each had six owners on two vCPUs, and the sprays twelve nodes on 14.
The three ran at the same time. The host withheld 0.2 to 14 s of CPU time per run. Each build was offered three times its own capacity.

| | Before | 755fc4d |
|---|---|---|
| Capacity with 16 clients, per second | 4,010; 4,604; 4,451 | 5,697; 6,035; 6,775 |
| Burst: goodput, % of that | 54, 47, 71 | 52, 54, 61 |
| The same per second | 2,170; 2,160; 3,160 | 2,960; 3,260; 4,130 |
| Light p99, ms | 4,003; 4,002; 4,001, which is the timeout | 1,385; 4,000; 860 |
| Recovery of the light clients; of the others, s | 5, 5, 4; 5, 5, 4 | 1, 4, 0; 5, 5, 5 |
| Storm: goodput, % | 6, 4, 4 | 5, 8, 5 |
| Light p99, ms | 4,003; 4,004; 4,002 | 1,072; 1,208; 788 |
| Recovery of the light clients; of the others, s | none within 6 | 2, 1, 0; 3, 2, 2 |
| 7,500 conflicts a second beside 1,500 valid ones: p99, ms | 14.3, 16.1, 11.9 | 11.0, 10.4, 11.6 |
| The same over the healthy p99, which was 4 to 9 ms | 3.3, 2.4, 1.5 | 1.7, 1.3, 1.8 |
| Forgeries: p99, ms | 10.8, 9.7, 8.6 | 9.4, 8.5, 5.2 |
| The same over the healthy p99 | 2.7, 2.1, 2.1 | 2.1, 1.0, 0.7 |
| The sprayed key's valid certificate, from one of 200 spraying identities, ms | 4, 3, 3 | 3,489; 3,789; a timeout |

Every spray of conflicts quarantined all 11 signers. The last row is the filter's price: an identity that sprays a key cannot get a verdict on it until the spray ends.

Goodput was far below the model's. Counters in a second series showed 50,000 repeated requests per run, which the model does not have. The delay before a client asks the other owners was chosen at
the first vote, when the second highest load is still zero, so it stayed at 100 ms. That is fixed. The same series had fewer holds with a bound of 1.4 times the equal share, and the first gap and the gain were raised with it.
Batches of 24 certificates instead of 64 took the light clients' p99 in the later seconds from about 130 to 65 ms, but made the first seconds worse, and were not kept.

The corrected build was measured only on a shared machine with a load average of 60 to 75, with two vCPUs for the owners and two for a generator that lagged by up to 0.8 s, so these runs prove little.
At a capacity of 5,633/s its burst had 80% and 54%, and a run of the earlier build between them 15%. In the first run, the light clients' p99 was 1.4 s, and 105 to 133 ms from the fourth second. In the second it was the timeout.
Its storm was not measured.

## Open

- **The start of a burst.** Until a client has sent a few requests, nothing tells it from a light one, and reading one request from each of 2,000 sockets takes hundreds of milliseconds. The light clients' p99 in that second is 0.5 s or more.
- **The clients of a burst recover only when their backlog has drained or expired**, which takes about their timeout. New calls go first, but share the backlog's tokens.
- **A storm with a timeout of 250 ms** needs a latency that six owners on two vCPUs barely reach when saturated.
- **Forgeries for distinct keys** look like valid requests until they are checked. From the identities of the valid load, on one saturated CPU, they took p99 to 2.8 s, and to 0.36 s before, in one run each, because votes now wait longer before a hold.
- **With a site down**, no request is declined, so clients learn of a burst only from their votes. This was not measured.
- The code grew, although the aim was fewer lines.

## Wrong guesses

Most rules were chosen in the model of `flow/model_test.go`, which runs the production queue and flow. Its figures here are for 2,000 clients and a capacity of 12,000/s
with a timeout of 250 ms and three retries (*storm*), or 8,000/s with 4 s (*burst*). Each is one seed, as a share of the goodput of 16 clients.

| Guess | Result |
|---|---|
| A gap after each answer, one request at a time, as b5f7457 has | Burst 56% at most, because each request is a packet. |
| Batches suffice | Still 56%. Round robin by single requests split each batch's answers into four packets. With turns of four requests, and the token bucket, 85%. |
| Each client can find its gap alone | A light client that met the start of the burst kept a gap of seconds, and timed out until the end. With the equal share as a bound, its p99 was 30 ms from the fifth second. |
| A call that times out can count as congestion, without waiting for its votes | Burst unchanged, but the storm at 8,000/s had 46% instead of 77%: no answer arrived within the timeout. |
| All owners are equally fast | With speeds 20% apart the storm fell from 89% to 40%. Avoiding the slowest owner gave 81%. |
| Then choose the four owners with the shortest queues | 55%. All clients move at once, on reports that are a second old. |
| The highest load is a better signal than the second highest | No gain in any scenario. |
| A term for the queue time itself damps the gap | No gain. Jitter of half a batch's delay did: the storm went from 76% to 85%. |
| A decline can start the pacing | The storm at 8,000/s fell from 46% to 1%, because the first queue times are far too short. |
| One attempt per identity and second bounds a spray | 200 identities through 12 verifiers still sent 2,400 a second, and each new second began with an unfiltered burst. |
| One request is a turn at a sprayed key | The simulator found that a conflicting certificate was then held, because its repair asks the owners again. |
