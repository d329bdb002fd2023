# Hedging, retries and overload

Each step below fixed a collapse that a load run showed. All are single runs on one shared 32-vCPU machine unless stated.

## Hedge on silence

Hedging each slow request doubles the load on a mesh that is slow from load. The router instead hedges when a whole connection has been
silent for the mean latency plus four deviations: a paused verifier answers nothing, and a busy one keeps answering. On five machines at
333/s, with a healthy p99 per second of 13 to 17 ms, a killed owner gave 13 to 22, a paused one 8 to 19, and a disk capped at 20 operations a second 15 to 21.

## Overload

| Version | Offered | Goodput |
|---|---|---|
| A timer per waiting call | 100,000/s | The generator had not finished a 10 s run after 200 s |
| Waiting calls in a stack; a verifier pauses a connection for 200 µs per request that it sheds | 110,000/s, capacity 40,000 | Fell to 1,500 to 6,600/s |
| Also a window per connection: minus 1 per hold, plus 1/8 per verdict | 120,000/s, capacity 40,000 | 43,000 to 46,500/s after the first second |

The second version looked right and was not. Sixteen clients with 2,048 open requests on each of five connections kept four seconds of
work in socket buffers, so the verifiers ran at full speed on requests that had already timed out. In the third, a light client beside the
storm saw p99 of 240 to 330 ms, and 5 ms once the storm's last requests had expired.

A key first admitted 32 requests per client and 128 in all, so four clients could shut out a fifth. It now uses the rule of the
whole coordinator: nobody holds more than remains free.

## Handshake storms

With 2,000 clients and 120 groups, a client has one connection per group and uses it every six seconds, so every hedge opened a new TLS
connection. On one overloaded machine at 40,000/s a fifth of verifier CPU went to handshakes, connections per node rose from 400 to 503, and
goodput was 9,800/s.

- Opening two connections per group in advance was not built: about 20 MiB more per node.
- Waiting four times longer after frequent hedges was in that run already, and did not suffice.
- Chosen: hedge through the next group, to which the client is already connected, and let it forward. At 25,000/s connections stayed at 402
  and handshakes took 2%. 40,000/s was not repeated on one machine.

The longer wait first applied to all frequent hedges. When a site of three was cut off, a third of them were needed, and p99 sat at 120 ms.
Now only a silence that ends in an answer counts; full-mesh.md has the result.

## Forwarding

A forwarded request meets admission only at its coordinator, so a spray through a non-owner could hold 1.7 s of traffic in memory there. This
was found by reading. A node now forwards at most 8,192 requests at once, shared among clients by the coordinator's rule. It has its own
counter because forwards end on other goroutines, and admission belongs to the event loop.

## Thousands of clients

The full mesh lost goodput above its ceiling (full-mesh.md). A smaller setup shows the same with five groups of one-thread nodes on five machines, each
limited to two cores, and 2,000 clients on five more machines. A node then has 400 client connections, as in the full mesh. The command is
`qcmesh load --rate 180000 --clients 2000 --duration 8s --timeout 3s` in five shards, and rates are five times one shard's. The network is
tunnelled in software. "Before" is the parent of 13d26d3, and "after" is that commit plus the sharing of backlogs described below.

| Version | Goodput in seconds 4 to 8, thousands/s | Connections per node | Peer messages per acceptance | Holds at one node: `OVERLOADED`, `NO_MAJORITY` |
|---|--:|--:|--:|--:|
| Before, two runs | 21 falling to 7; 23 falling to 2 | 1,825; 1,933 | 22; 21 | 148,000, 13,000; 140,000, 18,000 |
| After, two runs | 70 to 85; 79 to 91 | 575; 605 | 8.5; 8.6 | 7,300, 260; 5,100, 780 |
| After, with a minimum window of 64 | 9 to 23 | 1,455 | 15 | 177,000, 4,000 |
| After, with fixed admission limits | 62 falling to 32 | 851 | 11 | 6,700, 7,100 |
| After, without the dial budget | 55 to 71 | 1,918 | 9.0 | 16,000, 5,000 |
| After, with the earlier hedge delay | 74 to 87 | 577 | 8.6 | 6,400, 830 |
| After, resending to every owner | 74 to 87 | Not measured | 8.6 | 6,400, 100 |

- **Windows** matter most. A hold costs the same packets and system calls as a verdict, so cheaper holds cannot help: the client must not
  send. Each response now says whether the client is over its share. The window shrinks down to one request, and below that the connection pauses.
  That bounds retries too, so the retry budget that full-mesh.md proposed was not built.
- **Admission** had a fixed limit of 4,096, which these nodes needed about the whole request timeout to decide. Two limits now follow the mean
  time to a majority: a soft one for the signal, and a hard one for holds. A hard limit of twice the soft one gave twice the holds.
- **The dial budget** was first four connections and then one a second. Every client spent it, which gave 950 connections per node and 42,000/s in
  the first second. It is now two and then one in 2 s, and a silence under a second opens none if a relay works.
- **The hedge delay** now doubles with each needless hedge and respects the connection's last latency, and **resends** skip an owner that still
  answers earlier merges. Neither gained anything here. They are kept for groups of unequal speed and for latencies above 400 ms, which this setup lacks. Both were removed later; see layout.md for the resends.

With the final constants and other speed work merged, the same mesh answered everything at 75,000/s with a p99 of 255 ms. At 240,000/s, in two runs,
goodput was 76,000 to 83,000 in the first second and 87,000 to 138,000 in the next nine, at 319 MiB RSS or less. It exceeds the sustained rate because batches are
fuller. The first second is the weak point, since the limits start at their maximum.

One bug showed as a maximum latency of 6 s with a timeout of 3 s: a retried call sat in the backlog above calls with later deadlines. Such a call now has its own timer.

### What it costs one group with 16 clients

| Setup | Before | Targets of 150 and 500 ms, soft limit up to 3,072 | 300 and 500 ms, up to 3,840 |
|---|--:|--:|--:|
| Five nodes on two cores, 90,000/s for 5 s: acceptances, mean of ten machines | 166,000 | 149,000 | 166,000 |
| Five machines, 120,000/s: p99 ms | 106 | 69 | |
| 135,000/s, three alternating runs: p99 ms | 891, 2,003, 2,636 | 2,146, 228, 2,058 | |
| 500,000 forged certificates in a second: p99 ms of other keys | 31 | 27 | |

So the targets became 300 and 600 ms. With 2,000 clients they did as well as 200 and 500 ms in two alternating pairs, although one earlier run with
300 ms reached only 61,000 to 85,000/s. Between five machines at 200,000/s, where the tunnel stalls for 200 ms at times, goodput was about a tenth
lower than before. Neither a higher soft limit nor letting a connection take calls from another owner's backlog changed that, and the final targets were not tried there.

A mesh whose unloaded latency exceeds the targets would settle at the minimum of 64 open requests per node.

## Losing a site

A client found each dead connection separately, and could hedge into the same dead site. It now prefers other sites for hedges and new
connections. After two silences in one site and four answers from others, it hedges that site's other connections at an eighth of the delay.
Requests still go to the site, so its first answer ends the suspicion. The dial budget spreads the reconnections after it returns.

Six machines in three sites; p99 per second in ms, one run of each version.

| Mesh and load | Version | Healthy | First 4 s | Until it returns | One machine paused |
|---|---|--:|--:|--:|--:|
| 36 groups, 200 clients, 4,000/s | Before | 18 to 30 | 203, 161, 70, 54 | 23 to 50 | 43 to 62 |
| | After | 14 to 20 | 57, 21, 23, 23 | 14 to 23 | 27 to 45 |
| 18 groups, 600 clients, 3,000/s | Before | 14 to 18 | 80, 58, 45, 45 | 24 to 42 | |
| | After | 12 to 24 | 70, 33, 28, 23 | 13 to 19 | |

The full mesh's 690 ms was not reproduced, so the guess that handshakes caused it is still untested.

## HTTP

JSON over HTTP/2 kept too little goodput with 6,144 calls open (interfaces.md). The table has `go run ./cmd/interfaces --parts overload` on three
machines of 8 vCPUs that also ran the client, which makes them harsher and noisier than the 32-core one.

| Version | Goodput, % of that with 1,024 open |
|---|--:|
| Paced holds, 14 runs | 19 to 53 |
| Holds delayed by up to 1.7 s, 5 runs | 37 to 75 |
| Calls above 1,024 wait unparsed for up to 250 ms, 4 runs with a valid reference | 37 to 64 |
| For up to 1 s (kept), 9 runs | 54 to 101, median 87 |

gRPC unary went from 52 to 80 (median 67) to 65 to 90 (median 82). The wait counts toward the request timeout, so the answer still comes within 2 s.
A forwarded call gives up its slot, so a dead group blocks no other.

## A paused node and a slow one

The mean plus four deviations varied widely between clients, and the slowest of them set the p99. The delay is now the fourth longest of the last 128 silences.
With both clients on one mesh, the p99 of a second with a pause went from 33, 30 and 30 ms to 34, 28 and 28, where healthy was 13 to 16. The gain is small because
a hedged request costs a tail latency and then a relayed request, whatever the estimator. Spreading suspicions through the mesh would avoid the wait, and was not built.

**A node that was slow on the network defeated hedging altogether.** Earlier tests had slowed only disks, which a majority hides. With 50 ms added to one
machine's packets, its groups had a p99 of 137 ms on the full mesh. Its late answers raised both the router's delay and the connection's own floor, which exists to
protect an overloaded group. The cases differ in who answers first. An answer that comes long after another owner's is now no sample, and lowers that
owner's preference for a second.

| p99 ms per second; ten machines, both versions at once, three slow nodes in turn | Healthy | Before | After |
|---|--:|--:|--:|
| 400 clients | 6 to 19 | 104 to 143 | 15 to 31 |
| 4 clients | 6 to 20 | Up to 137 | 7 to 37 |

In the two quiet periods, with 7 to 8 ms healthy, the 400 clients saw 15 to 20 ms. That is still a little over twice.
