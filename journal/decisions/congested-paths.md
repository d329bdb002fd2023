# A client on a congested path

## Problem

The first [slice](many-machines.md) had 30 verifiers and 15,000 certificates a second, and 2,000 clients on each of five load machines. All packets of a machine pass one software tunnel.
Twice, with no injected fault, one machine's clients had a p99 of 1 to 3 s for about 12 s. Its samples show why it began: the host withheld 44 to 48% of its CPU time. But it lasted
while that share was 14 to 35%, at which other machines were healthy, and the machine sent 40% more segments than before, and up to 34,000 retransmissions a second. The return of a site did the same to all five, for 2 to 9 s.

A call has about 18 packets: a request, a vote and an acknowledgment for each owner. A client of the slice calls a group every three seconds, so neither TCP's window nor a budget per client limits anything. Three rules added packets:

| Rule | Fired at | Added |
|---|---|---|
| Ping the owners whose votes are 10 ms late | A queue of 10 ms, for all four remote owners | 12 packets per call. A link's three pings last 10 s at that rate, which is about the length of the episodes. |
| Replace a connection that has lost its packets for 1 s | A full queue | A handshake, which stalls too and is replaced in turn |
| Repeat an attempt after 1.7 s | The same | All requests again, and a lookup that may dial |

## Reproduction

`failures --rate 300 --clients 1000 --client-packet-rate 9500 --duration 44s --steps "3s throttle 50, 5s throttle 100, 18s cut 2, 30s heal 2"`. The healthy load of 5,700 packets a second is 60% of that limit, and
the queue holds 100 ms. One run each, two at a time on four shared CPUs, with stores in memory. The handshakes of a collapse also made those CPUs scarce. Each row adds to the one above it.

| Version | Packets a second: the highest, in thousands | After the 2 s at half the rate | Timeouts of 13,200 | After the site's return |
|---|--:|---|--:|---|
| Before | 20 | Never recovers | 9,633 | |
| A late ping only if one vote is missing and the latest was on time | 19 | Never recovers | 6,184 | |
| After a late vote, a stalled connection gets 10 s | 12 | p99 is under 100 ms after 4 s | 0 | After 5 s; 1.1 s at worst |
| After a late vote, the attempt waits instead of being repeated (chosen) | 12 | After 4 s; the slowest second has 3.4 s instead of 5.0 | 0 | The same |

At 70% of the limit, the last version had one timeout and recovered after 9 and 11 s; it still made the lookup then. At 80%, with twice the load, the old version collapsed with no trigger at all.
The new pings ended that, but not the collapse after a trigger, and the third row still had 900 timeouts there. The last row was not run at 80%.

**Wrong guess: that pings were the whole cause.** They start a collapse, and the handshakes maintain it.

Without a limit nothing changes. With 400 certificates a second, p99 was 33 ms before and after; 55 and 54 while a site was cut off; 62 and 56 in a second cut.

## Why a late vote is the signal

A queue delays every packet, so the votes that do arrive are late. A lost packet, a forgetful firewall or a dead site delays nobody else's: the other votes are on time, or there is none.
Independent losses rarely take two needed votes, so several that are missing together are not worth a ping.

The cost: if the owners that answer are more than 10 ms slower than their best, and the others need a new connection, a call waits 10 s instead of 1. A call that loses two needed packets and has sent no early ping waits for TCP's 200 ms.

## What remains

**TCP's own retransmissions.** A queue that adds 200 ms makes every idle connection repeat its request, which is why recovery takes seconds.

**A site's return.** Each connection to a site that is cut off retransmits once a second, about as many packets as it has when healthy. They all resume within one second, which doubles that second's packets.

| Not built | Why |
|---|---|
| A longer limit on the retransmission timeout, to spread the return | The loss of another site 2 s later would again need handshakes ([lost-packets.md](lost-packets.md)). |
| Asking only a majority while votes are late | It saves a third of the packets, but with drops most calls then need the other two anyway. |
| Skipping all owners of a site once one is known to be silent | It was built later: [silent-sites.md](silent-sites.md). |
