# A lost site, seen by a client of many groups

## Problem

A client of the target has 600 connections, and uses each once in three seconds. Each connection found out alone that its site was cut off, by keeping a request that TCP then repeated every second.
On a [slice](many-machines.md) of 5 groups, that was 14,000 retransmissions a second per load machine. The run collapsed during the cut and again at the site's restart, which abandoned 177,000 handshakes: 29,000 calls timed out.

## Design

| Rule | Reason |
|---|---|
| A site is *silent* once two of its owners have unanswered requests for twice the time of a vote, and none there has answered since. Lookups carry each node's site. | It is the client's own observation, so no liar can cause it. A client with 30 calls a second learns of a cut within three calls. |
| A silent site is skipped wherever the other links make a majority. It is asked at once if one of those fails, or if votes name another site instead. | The verdict needs the same votes as before. |
| The stalled requests are the probe. A ping or a dial follows once a second while a voter hears the site, and every 20 s from calls that are 1 s overdue. | Each probe of a lost site stalls two more links. The second rule bounds what false reports can delay. |
| After an outage, dials that no majority needs are spread over twice its length, at most 40 s, with none in the first quarter. | A recovering verifier with 1.5 vCPUs completed about 400 handshakes a second. With a spread of 20 s from the first second, 48,000 were still abandoned, and recovery took up to 70 s. |
| After a late vote, all links to its host get no ping, no replacement and no retry, until a vote from there is on time. | See the second wrong guess. |
| A vote names a peer as silent only after an unanswered ping. | See the first wrong guess. |

## Wrong guesses

**That `SilentPeers` was rarely false.** It assumed a report from each peer within 400 ms. That holds for one group, which every earlier benchmark had. With witnesses, an owner reports to one peer in turn.
In a capture with 5 groups, 38% of the requests to one healthy site got a ping, and a third of the requests during a cut got none.
Owners now ping a peer in another site that they have not heard for 150 ms. Together with the skipping, which was not measured apart, healthy packets fell by 11%. The first version of the skipping alone left p99 at 74 ms during a cut, and this took it to 55.

**That skipping the site would end the collapse.** The next slice had no timeout at the restart, but 119,000 during the cut. The host withheld half of one needed machine's CPU time, and its tunnel filled.
[The congestion rules](congested-paths.md) look for late votes, and the other three were on time. So clients pinged that machine three times per link, replaced its connections after 1 s, and repeated their attempts.
Once its links counted as silent, they also asked the lost site again. `failures --groups 5 --clients 600 --rate 900 --limited-site 1 --client-packet-rate 16000 --load-flag=--conflict-rate=0`, with the steps
`2s cut 2, 6s throttle 42, 11s throttle 70, 28s heal 2`, models that. One run each on six shared CPUs:

| Version | Timeouts | After the limit rises to 1.45 times the healthy need |
|---|--:|---|
| Lateness per link | 3,336 | No recovery until the site returns |
| Lateness per host, and the lost site stays skipped | 57 | p99 is under 100 ms after 9 s |

With the default conflicts, the last version had not recovered either, before its overdue calls stopped probing at once: probably evidence was stored late, and its proofs added frames. That case was not run again.

**That a reset is no answer.** After a power loss each old connection is reset at its next request. Two such requests made the site silent again, and each probe then dialed. A unit test found it.

**That a skipped owner is needed only if another fails.** One false vote of four held a group's calls for the whole spread. A review found it.

## Result

`failures --groups 50 --clients 60 --rate 900 --client-packet-rate 30000`: 300 verifiers on a 32-vCPU AMD EPYC without IFMA, Linux 6.18, stores in memory, 1 to 5 s withheld per run.
Each connection has the target's rate. c936f9a7 and fa011917 alternated three times, and no answer was wrong or missing. Cells have p99 in ms.

| | Goal | c936f9a7 | fa011917 |
|---|--:|---|---|
| Healthy | 30 | 28, 28, 29 | 27, 26, 26 |
| A site is cut off for 10 s | 60 | 79, 79, 78 | 55, 55, 54 |
| Its first second | 60 | 76, 75, 75 | 74, 55, 55 |
| The worst second of its return | 100 | 452, 487, 642 | 29, 31, 26 |
| Its processes are killed: the worst second | | 656, 664, 653 | 519, 586, 664 |
| They restart: the worst second | 100 | 525, 548, 514 | 254, 274, 301 |
| Verifiers' CPU per certificate, ms | | 5.5, 5.3, 5.3 | 6.4, 6.5, 6.0 |

A killed process closes all of its connections at once, and those packets exceed the limit. The restart's bad second has few client packets; 100 processes start in it on the same machine, but that cause was not confirmed.
The CPU figure is for 18 certificates a second per group, where fixed costs dominate. The increase is 0.3% of a CPU per verifier, for the peers' pings and the copies of skipped records.

A slice with 52c70078, 12,000 certificates a second and 6% withheld had no timeout. p99 was 121 ms during the cut, 58 at the return and 147 at the restart. It had less load per machine than the two that collapsed, so it does not show the fix alone.

## What remains

A request is three packets: itself, its vote and an acknowledgment. During a cut the early ping doubles that for a remote owner, until a vote is late.
A needed machine whose queue exceeds 200 ms gets about 1.6 times the packets from TCP's own retransmissions, and recovers only if it can pass those.
An owner that votes early depends on its active peers, so a slow one of them delays calls until the recovery ends.
A client that calls once in seconds learns little from other groups, and a mesh whose address book has no sites gets only the rule for hosts.

| Not built | Why |
|---|---|
| Skipping on a vote's report alone | One liar could take every client's spare owners. |
| Spreading the requests on connections that have survived a partition | They cost no handshake, and the loss of another site would then delay each first call by 250 ms. |
| Asking five owners instead of six | It saves a sixth of the packets, but every owner would always be copying records. |
