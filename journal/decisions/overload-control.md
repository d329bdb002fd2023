# Overload from thousands of clients, and sprays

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
| Light identities go first | Light means: no backlog in the client, and at most four requests open or beyond the equal share. |
| Below a window of four, a token bucket paces the client | One open request from each of thousands of clients is already too many. |
| A paced client sends four requests together, to only a majority | Goodput can reach that of 16 clients only if packets carry several requests, as theirs do. |
| Two declines stop a window's growth | They arrive long before the votes of a backlog. |
| A call that has timed out keeps its room until its votes arrive | Otherwise callers with short timeouts never see a load. |
| The client believes the second highest load, and avoids the slowest owner | One owner cannot slow a client, and its queue does not grow without bound. |
| Votes are held after 0.75 to 1.2 s, and a client asks other owners after 500 ms | At 250 ms and 100 ms, a third of the requests were held, and each hold or repeat added load. |
| A sprayed key serves each identity once a second, and 128 in all | The rest are held unchecked, and forwarders hold them without asking the owners. |

The adaptive limit on open requests and the displacement of a flooder's request are gone. The window replaces the first, also for HTTP callers, and half of a key's 256 requests are kept
for identities without another.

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
