# A client of many groups whose own path stalls

## Problem

In the first run of 600 verifiers, a load machine that was congested for a few seconds did not recover. Each of its 96 clients had 600 connections.
They replaced nearly all of them, and the verifiers counted 5.9 million abandoned handshakes.

[The earlier rules](congested-paths.md) delay a replacement by 10 s, which only helps if the congestion is shorter. And every limit applied to one link or one group.
A client calls each of 100 groups once in three seconds, so a pause of 1 s at each of them sheds nothing.

## Design

| Rule | Reason |
|---|---|
| Closing a stalled or unresponsive connection takes a token. A client has 12, and gains one a second. | TCP retransmits anyway, and that costs fewer packets than a handshake. |
| At most 12 dials to owners that have timed out are in progress, unless a token pays for more. Half of both limits is reserved for dials that a call needs. | A first dial, and one after a refusal or a reset, is free. So a start and [a group's restart](group-restart.md) are unchanged. |
| A handshake within 150 ms earns three tokens, and a vote that is on time an eighth. | A firewall that has forgotten all connections stalls them too. There the new ones are quick, so the rate grows exponentially. |
| Once stalled links have kept four groups from a majority, with no verdict within 250 ms in between, a window limits the attempts at all groups together. It starts at one. | A lost site, a slow host or a few dead groups leave quick verdicts or timely votes. A busy verifier still acknowledges its packets. |
| A timely verdict or a quick handshake adds one to the window, a late verdict adds one per round trip, and a stall after a late verdict halves it. So do stalls at more groups than two windows hold. It ends at 32, once no call waits. | As in TCP. The waiting calls have [the order of a backlog](backlog-order.md). |
| An attempt counts in the window for at most 1 s. | Unreachable groups would otherwise keep it full. |

## Result

`failures --groups 16 --clients 10 --rate 100 --loss 0 --client-packet-rate 2900 --setup 20s --warm-up 5s --duration 45s --steps "2s throttle 33, 22s throttle 100" --load-flag=--conflict-rate=0`.
For 20 s the path passes about half of the healthy load's packets, so about 950 of those 2,000 calls must fail. The machine was shared and busy, and the stores were in memory.

| Version | Undecided calls of those 20 s | Of the later ones | Seconds until p99 is under 100 ms |
|---|--:|--:|--:|
| Before | 1,483; 1,455; 1,417 | 98; 89; 86 | 22; 21; 22 |
| The limits on handshakes | 1,370 | 44 | 19 |
| Also the window, which every stall halves | 1,146; 1,160; 1,163 | 0; 0; 0 | 8; 8; 8 |
| It ignores most stalls after a timely verdict (chosen) | 1,121; 1,149; 1,115 | 0; 0; 0 | 8; 8; 8 |

The first and third rows alternated. The third row's rule let unreachable groups keep the window small: in a unit test with half of the groups dead, 12 of 100 calls to the others were decided.

On real machines with 600 verifiers, old clients and those of the third row ran side by side, with half of their bandwidth for 50 s and a rollover. The new ones also had
the fix for lookups that get no answer. They had 46% of their calls accepted instead of 16%, kept 55,000 connections instead of 32,000, and had no timeout afterwards instead of 2,226.

**Wrong guess: that the handshakes were the whole cause.** With 20 groups, 50 clients and 300 calls a second, the token bucket alone cut the timeouts after the throttle from 2,220 to 575.
But the clients still offered three times the throttled path's packets, as requests and their retransmissions.

## What remains

The window is per client, and admits at least one attempt a second. A path that cannot carry one attempt of each client at a time stays congested.
With those 50 clients, an early version of the window had 883 timeouts after the throttle, and had not recovered after 30 s. That run was already overloaded before the throttle, by other processes, and was not repeated.

A client that reaches only a small share of the groups, because the network drops all packets to the others, looks congested. It then holds calls to the reachable ones too.
A producer that waits for its calls to leave the backlog does not wait for this window.
The simulator's connections never report a stall, so only the collector's unit tests and this benchmark run the window.

| Not built | Why |
|---|---|
| A queue of dials | The next progress check or retry dials again, so a refused dial needs no state. |
| A limit on all dials in progress | The 200 dials to a lost site would fill it for 10 s. |
| One budget for all clients of a process | Most processes have one client, and collectors share no state. |
