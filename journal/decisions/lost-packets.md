# Lost packets while a site is down

## The problem

With one of three sites cut off, a verdict needs all four remaining owners. Two are remote, so four packets cross a link that loses 1%, and 4% of the calls lose one.
With 10,000 clients a connection carries one request in three seconds, so no later packet shows the loss. A capture of a lost request, in ms:

| Before | | With a ping | |
|--:|---|--:|---|
| 0 | The request is dropped. | 0 | The request is dropped. |
| | | 10.7 | The client sends a ping of 27 bytes. |
| | | 20.7 | The owner's kernel acknowledges it selectively. |
| 224.4 | The client's kernel repeats the request. | 31.7 | The client's kernel repeats the request. |
| 245.0 | The vote arrives. | 53.2 | The vote arrives. |

A lost vote took 253 ms. With a ping, the owner's echo follows the vote by 10 ms, and the vote arrives after 52 ms.
Linux's tail loss probe does not help: with one segment in flight it adds the 200 ms minimum timeout, to allow for a delayed acknowledgment.

## Options

`bench/cmd/failures` with sites 20 ms apart and 1% loss each way; 600 certificates a second from 2,000 clients in one site, which is the target's rate per connection.
One run each, on four shared CPUs with stores in memory. Cells have the p99 of single seconds in ms. With all sites up, every variant had 22 to 27 ms.

| Option | First 6 s after the cut | Then | Clients' CPU µs |
|---|--:|--:|--:|
| Before | 250 to 253 | 248 to 253 | 612 |
| `tcp_thin_linear_timeouts`, which changes only later timeouts | 250 to 254 | 248 to 254 | 548 |
| A minimum timeout of 8 ms (`tcp_rto_min_us`; the socket option needs Linux 6.15) | 71 to 82 | 66 to 77 | 525 |
| A ping once the vote is 10 ms late | 72 to 73 | 72 to 99 | 556 |
| **That, and an early ping while the call has no spare owner** | 72 to 74 | 52 to 54 | 632 |
| The same with Reno instead of BBR | 71 to 73 | 52 to 72 | 570 |
| The same with the minimum timeout of 8 ms | 52 to 104 | 53 to 73 | 614 |
| An early ping after every remote request (`bench/rejected/always-ping.patch`) | 52 to 54 | 53 to 57 | 675 |

A late ping needs three round trips and the margin. The early one needs two and a half. A client learns that it has no spare owner from its
first call after the cut, so that call gets only the late ping. Such calls are over a quarter of all for about five seconds.
Pinging always removes those seconds, but adds two packets per remote owner to every call of a healthy mesh, for good.

Rejected by reasoning:

| Option | Why not |
|---|---|
| A duplicate of the request | TCP delivers in order, so it waits behind the lost one. It does a ping's job, and then costs a second vote. |
| A second path through a near owner | A vote counts by the TLS identity of its connection. A relayed one would need a signature or a key per client and owner, and the near owners would carry twice the requests when a third of the group is gone. It would give about 23 ms if always used, and 53 ms if used when a vote is late. |
| A second connection to each owner | Twice the six million connections, and their handshakes |
| A copy over UDP | Another port in every firewall, and a record layer of our own |

## Overload

A late vote usually means a busy owner, and a ping must not add to that. Three rules bound them, each with a test. No late ping precedes the attempt's first vote. An attempt with a declined request
sends none. A link has three, and gets them back only with a vote that is not late, judged by the shortest round trip that it has seen.
A smoothed estimate was rejected: it would rise with the queue, and pings would resume. The cost is that a route which becomes 10 ms longer gets no pings until its next connection.
These rules did not suffice for thousands of clients behind one queue; [congested-paths.md](congested-paths.md) replaces the first.

## The site's return

A link without an answer was closed after 10 s. So the returning owners got a handshake from every client, and a lost SYN cost 1 s. Until then each call had queued its request on
that link, and the owners got them all at once. Now a link that has been silent for 1.7 s gets only the requests that a majority needs, and it stays open while the
kernel retransmits every second (`TCP_RTO_MAX_MS`). In the runs above, p99 in the two seconds after the return fell from 253 and 103 ms to 57 and 36.
With another site cut off then, the worst second fell from 317 to 75 ms.

An older kernel's backoff can outlast the partition by two minutes, so there the link still closes after 10 s. Dialing a replacement beside the stalled link would
cover both, and was not built: it needs a second descriptor per lost owner, and its pending dials would bring back the handshakes.
The cost of keeping a link is that an owner whose machine is lost, and which returns at another IP address, is dialed only after 5 minutes, or when a call is overdue.

## Result

10,000 clients and 3,000 certificates a second, on a 32-vCPU AMD EPYC without IFMA under Linux 6.18, with two CPUs per verifier and one disk. b4805cc and 9f08516 alternated three times.
The first run of b4805cc did not finish connecting in time. No run had a wrong answer. Cells have p99 in ms.

| | Goal | b4805cc | 9f08516 |
|---|--:|---|---|
| vCPU time that the host withheld, s | | 102, 11 | 15, 190, 23 |
| All sites up | 30 | 26, 26 | 26, 47, 27 |
| One site cut off, all 14 s | 60 | 255, 253 | 69, 125, 73 |
| The worst of its last five seconds | 60 | 301, 255 | 55, 87, 55 |
| The worst second from its return, with another site cut off 2 s later | 100 | 10,000 with 3,659 timeouts; 2,350 | 78, 151, 76 |

The goal of 60 ms is missed for the first six or seven seconds, by the first calls described above. The last row holds only for an outage under 5 minutes and Linux 6.15 or later.

After the changes to flow control and redialing, b529839 ran three times on that machine type, with 1 to 14 s withheld. p99 was 24 ms with all sites up, and 73 ms over the 14 s of the cut:
72 to 82 in its first five seconds, and 54 to 55 afterwards. The worst second of the second cut had 75 ms in each run. One run of a build without `TCP_RTO_MAX_MS`, which stands for an older kernel, had
the same first cut, but 1,100, 1,070, 773 and 336 ms in the second. Its clients have to dial the returning owners, and a lost SYN takes 1 s.

## One failed owner

One site without loss, and otherwise as above: e1d2bac, three runs. The goal is 1.25 times the healthy p99, from the first second. Cells have p99 in ms.

| Phase | Whole phase | First second | Worst second |
|---|---|---|---|
| Healthy, 3 s | 4.8, 6.1, 4.2 | | 6.1, 6.8, 5.2 |
| Slow: runs a tenth of the time, 3 s | 4.6, 4.2, 5.5 | 4.4, 3.5, 5.7 | 4.8, 4.6, 6.3 |
| Paused, 12 s | 4.3, 4.0, 5.0 | 5.2, 4.0, 5.1 | 5.3, 5.1, 7.0 |
| Resumed, 3 s | 8.0, 15.4, 7.7 | **10.7, 21.4, 7.8** | 10.7, 21.4, 10.7 |
| Killed, 3 s | 4.3, 2.8, 3.3 | 4.4, 3.0, 3.9 | 4.6, 3.0, 3.9 |
| Refilling about 75,000 records, 5 s | 5.2, 5.1, 7.2 | **10.8, 6.0, 20.4** | 10.8, 6.6, 20.4 |

A slow, paused or killed owner stays within the variation of healthy seconds, because no call waits for it. b4805cc did the same in its two quiet runs, so the pings are not the cause.
The owner's return misses the goal for a second or two. The first guess was the handshakes of 10,000 clients, but one run with 200 clients had 10.9 and 17.3 ms there too.
That leaves the owner's copy of the records that it has missed. Its peers read them, and it writes them to the one disk that all six share in this benchmark. These two were not separated.

## The cost in a healthy mesh

No ping is sent there, but each call's first vote moves its timer. `qcmesh load` on two busy CPUs took 384 to 723 µs per certificate at 333 a second, and 255 to 273 at 3,300.
A build without that timer was 5 to 7% cheaper at 333 a second in one series of four rounds, relative to the verifiers' CPU time, and no cheaper in another of five.
Setting the timer once, at the call's start, gained nothing. Nor did leaving the router's timer running while it is idle.

A profile at 3,300 a second left little else to gain in the client itself: 40% of the time was in `sendto` and `recvfrom`, which on loopback include the receiver's
TCP input, 14% in TLS, 15% in the collector, and 14% in Go's scheduler and the generator's pacing.
