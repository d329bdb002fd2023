# A group's restart with 10,000 clients

## Problem

When all owners of a group restart at 3,000 certificates a second, every client needs new connections before its next verdict. The goal is a p99
within 250 ms from the third second on, and no call that reaches its timeout of 10 s.

`bench/cmd/restart` kills the six nodes, and starts them 3 s later. Each node has two vCPUs of an AMD EPYC without AVX-512 IFMA, and the generators have
the other 20. All share one disk, and all clients share one address. With `--power-loss` a firewall rule and `ss --kill` hide the crash from the clients.

## The limit

A client makes 0.3 calls a second, so 86% of them have called by the third second after the restart. An owner that every client needs must by then make 8,600 handshakes and
18,000 votes. In a profile of that phase a resumed handshake is 51% of the node's CPU time, the elliptic curve a quarter of that, and signatures 20%.
The nodes then use 1.8 to 1.9 of their two CPUs, so ordering the work differently cannot help: only less of it can.

## Steps

Each row adds to the one above it, and is one run unless it has several figures. Other speed work landed between the rows, and lowered a healthy node's CPU from 0.95 to 0.57.

| Version | Crash: seconds above 250 ms; timeouts | Power loss, two nodes stay dead |
|---|---|---|
| Before | At least 20; 67,792 | |
| A handshake that has begun is replaced last | At least 14; 23,934 | |
| [Session tickets](session-tickets.md) | At least 9; 27,705 | |
| Waiting handshakes are kept, and yield once per millisecond; the client's first three rules below | At least 7; 0 | 6; 0 |
| Handshakes may use both threads | At least 7; 39, while the host withheld 121 CPU seconds | 5; 0 |
| A call waits for slow handshakes (chosen) | 5, 4, 4; 0 | 5; 0 |
| A client dials a majority first (rejected) | 4, 5, 4; 0 | 5, 4; 0 |

**The goal of 3 s is missed by one or two seconds, and no call times out.** A node has 148 to 151 MiB before the crash and up to 234 during the recovery.
In the chosen version's runs the host withheld 1 to 26 CPU seconds, most in the slowest.

**Wrong guess: tickets would do most of it.** At a sixth of the scale they took the recovery from 6 s to 3. At full scale they gained nothing, because a node completed only about 300 handshakes a second either way.
Each of a handshake's reads waited for a pass of the event loop, and beyond 2,048 handshakes of one address the oldest was closed, which was the next to be served. Its client dialed again.

| On the verifier | Reason |
|---|---|
| Handshakes yield to the event loop once per millisecond of their CPU time | With one owner under the full load on a shared machine, this and the next row took the recovery from at least 6 s to 4. Connected clients keep a p50 of 4 to 30 ms. |
| A handshake that waits for the node is never replaced. Addresses take turns, so a burst from one does not delay another. | Replacing it only caused another dial. |
| No handshake starts whose client has left, or that has under 1 s until its timeout | By reasoning; it was not measured alone. |
| A waiting connection has not entered crypto/tls | Its stack is smaller. |

The client's rules were found at a sixth of the scale, with a power loss and two dead nodes:

| Rule | p99 in ms in seconds 3, 4, 5 and 6 |
|---|---|
| None | 611, 260, 258, 261 |
| A reset connection is dialed again at once, and a pause ends when a majority has reconnected | 675, 14, 15, 8 |
| An overdue call asks a recovering owner again | 11, 17, 12, 8 |

After a power loss an idle client learns nothing until its next request is reset. Two silent connections then seemed to leave hope, so it waited 250 ms for its progress check.
The first emulation hid that: with `TCP_USER_TIMEOUT` the kernel keeps a killed process's sockets, and closed them properly after the outage.
Beside dead nodes the recovery itself takes 1.15 s, and a call that had met one owner too early waited for the dead ones until the end of its attempt.

## Dialing a majority first

A verdict needs four of six connections, so a third of the handshakes should be able to wait. `bench/rejected/dial-majority-first.patch` dials the other two 3 to 6 s later, or once a chosen owner
has taken twice as long as the first voter, with at most 750 ms more. The table's first run had an earlier form, which dialed them within 250 ms of the first vote.

Two seconds after the restart a node had 7,000 to 7,200 connections instead of 8,000, where 5,300 were expected; the cause was not found. The recovery was no shorter, though two of the three runs lost over 10 CPU seconds to the host.
It cannot help beside a dead site, where all four are needed, and it leaves each client without a spare owner for seconds. So it was not kept.
Dialing on demand needed no change: a client that makes no call dials nothing.

## Serving a client through one owner

Not built. Its first verdict would need one handshake instead of four, but P9 then needs signed votes. Two existing modes indicate what it could give, in one run each:

| Mode | Healthy node's CPU | Seconds above 250 ms |
|---|---|---|
| Direct votes | 0.57 | 5, 4, 4 |
| `-- --receipts`: direct votes that are signed | 1.02 | 5 |
| `-- --coordinated`: one owner, who is trusted | 0.46 | At least 7 |

Signed votes would cost an owner about 0.45 CPUs, against under one that handshakes take, and all handshakes would still follow. Coordinated clients did worse,
probably because they abandon a coordinator after 500 ms, and so dial more owners, in both protocols. That is open.

## Spare connections wait at the owner

With prechecks, a resumed handshake was 37% of an owner's CPU time at a sixth of the scale, and its key exchange only 6%. The rest is spread over crypto/tls, allocations and system calls,
so no cheaper resumption within TLS gains much. Serving a client through one owner was again not built: signed votes for the backlog of 18,000 certificates cost more than the three seconds have.

A client now dials all six as before, but marks two as *spare* in its ClientHello. Each client has its own two. An owner starts a spare handshake only while no other waits, or after 5 s.
Unlike dialing a majority first, this needs no guess of which owners are up, and an idle owner delays nothing.

| 10,000 clients; one run of the first, two of the second | Seconds above 250 ms | p99 in seconds 1, 2 and 3, ms | Peak RSS, MiB |
|---|---|---|---|
| 007b3f0, with prechecks | 4 | 2,010; 1,285; 493 | 228 |
| Spare connections, credits, and a redial within 0.6 s after a refusal | 3, 3 | 1,066; 399; 16 and 1,131; 428; 16 | 224, 226 |

The three changes were not measured apart, and coordinated clients were not measured again.
One run of cade5d7 with 20,000 signers also took 3 s, with 1,402, 723 and 17 ms. A node had 171 MiB before the crash, and up to 267.

## Garbage during the handshakes

A large heap is collected at 40% of growth, but a burst of allocations raised that to 100% to save CPU time, so the peak was mostly garbage. A burst now gets 60%.
`restart --nodes 1 --node-cpus 2 -- --signers 20000 --committees 2000` on six shared CPUs with IFMA and the store in memory, alternating three times:

| Percentage in a burst | Peak RSS, MiB | CPU seconds in the 9 s after the restart | Seconds above 250 ms |
|---|---|---|---|
| 100 | 238, 242, 239 | 7.6, 7.6, 7.8 | 2, 2, 3 |
| 60 (chosen) | 218, 212, 195 | 7.8, 8.4, 8.0 | 2, 3, 2 |

The group of six, which had 267 MiB, was not measured again.
