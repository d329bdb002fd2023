# One overload policy

## Problem

Seven mechanisms limited a client: admission, a forwarding limit, call counters, call slots, two kinds of hold pacing, and idle
connections. All of them counted certificates or calls, and most did so after parsing. None counted bytes, CPU time or descriptors.
So 32 connections that did not read took a node past 1 GiB, 61 kB of gzip gave another client a p99 of 10.9 s, connections without TLS
made storage fail, and a sealed epoch took 31 MB in 1.3 s. Those four figures are from the first release, and were not measured again.

## Design

Package `admission` has one account per identity, one fair-share rule for what requests occupy, and one token bucket for what they
consume. Admitting a certificate takes 68 ns (`BenchmarkAdmitCertificate`, on a busy machine).

These options were considered and not built:

- **A rate that follows CPU utilization.** Batching makes a node look half busy at a small part of its peak, so one light client would
  cut a bulk client's rate many times over.
- **A semaphore around parsing.** It misses what `net/http` does without a handler: pings, resets and discarded bodies.
- **A price for signature checks.** It depends on the processor. A turn of 128 checks per client and batch needs no estimate.

So HTTP has a fixed price per call and per byte, which is charged between TLS and `net/http`, and only while another identity is active.
The cost: beside another identity, one gets about 650 JSON calls or 1,900 stream requests a second from a one-thread node, even if that is otherwise idle.

Two findings came from reading `net/http` and Connect. An HTTP/2 response waits for flow control after its handler has returned, where
nothing counts it, so handlers now flush. Connect decompresses all of an oversized message to report its size.

A sealed key beyond its quota is refused without a record, because a hold would block the re-checks after a restore. The price is that two
conflicting statements on such a key may give no evidence. 60,000 sealed certificates in 1.8 s were all refused, and added 3.5 MB per node.

## Floods

`go test ./test/isolation -run NONE -bench . -benchtime 400x`, three runs on an otherwise idle 32-vCPU machine. Ten one-thread nodes, the flood and
the bystander share eight cores. The bystander's 400 calls start with the flood, so p99 is its fourth-slowest call. Before a flood it
was 2.6 to 5.4 ms in 43 of 45 runs. No call failed, and the node had at most 78 MiB.

| Flood | p50 ms (normally 1.8) | p99 ms |
|---|--:|--:|
| 24 gRPC streams; through a forwarder; unread | 1.5 to 2.3 | 4, 4, 5; 7, 5, 5; 4, 18, 11 |
| A Go client with 4,096 open calls, 14,000 to 17,000/s | 8 to 10 | 16, 20, 19 |
| gzip; pings; handshakes | 1.6 to 2.2 | 10, 8, 10; 20, 21, 20; 5, 17, 9 |
| 1,000 JSON calls | 1.7 | 10, **28**, 15 |
| Stalled bodies; responses without a window | 1.9 | **60, 53, 150; 64, 53, 27** |
| 160 connections with unread rejections; lookups; audits | 1.7 to 2.2 | **79, 65, 102; 52, 34, 71; 42, 35, 32** |
| 160 connections with unread votes | 8 to 10 | **91, 152, 58** |
| Pipelined scrapes | 2.5 to 3.2 | **139, 98, 88** |

**Open:** the bold figures miss 25 ms. The flood shares the bystander's process and the nodes' cores, so they include its own CPU use. The probe
described below saw the node go without polling for up to 12 ms (scrapes), 20 ms (rejections), 6 ms (votes) and 37 ms (stalled bodies), in its last 25 gaps of
one run each. So the harness is probably most of the tail, except with stalled bodies. The flood should move to other cores before anything is tuned.

Floods of 9 s, on a machine with a load average of 103, took the node to 258 MiB with stalled bodies and 287 MiB with responses without a window. The
bystander's p99 was 139 and 121 ms against 9, so those two tails are not only a matter of the flood's start. Collections that scan thousands of stacks are a suspect.

## Background work

A refill of 30,000 records stalled its *sources* a few seconds later. The development machine had a load average of 100, where latencies say
nothing. So a temporary probe read a 1 ms timerfd through Go's network poller in one-thread nodes, and logged the process's CPU time between reads.
After the refilled node became active, each peer had 22 gaps above 8 ms, up to 68 ms. That is when it compares the new log. Go runs a goroutine for 10 ms,
and polls the network no more often. With pacing there were 3 such gaps, up to 14 ms.

Five one-thread nodes on their own cores of the idle machine, 60,000 records, 1,000/s. The figures are p99 per second in ms, of three alternating runs.
The paced runs had the floods above on the other cores and the same disk, and also contain other changes.

| | Not paced | Paced |
|---|--:|--:|
| Quiet seconds | 0.9 to 1.8 | 1.0 to 3.3 |
| The second in which the page cache is emptied | 1.2, 1.2, 1.7 | 1.5, 5.6, 1.7 |
| The second in which an empty node starts | 29, 13, 14 | 14, 18, 12 |
| The worst second after it | 67, 99, 119 | 3.3, 4.3, 2.9 |
| A spray of 5,000 conflicting certificates | 2.3, 7.7, 9.6 | 9.5, 14, 8.4 |

A scan for exposure of 948 MB per node took another client's p99 from 3.9 to 6.2 ms (one run, load average 77). It was 90 to 175 ms before.

**Open:** the refill's first second and the spray miss 1.5 times normal. The probe showed gaps of up to 17 ms at the sources during the refill; the fetch
replies of 1,024 records, which the event loop encrypts, and the registry log's pages are suspects. Merges, pruning and scrubbing use the same pacer but
were not measured, and neither were re-checks of old keys from a cold disk.

## Overload

Five one-thread nodes share one core of a machine without AVX-512, which decides about 2,750/s by direct votes and 10,500/s coordinated. The command is
`qcmesh load --signers 2200 --committees 200 --conflict-rate 0 --recheck-share 0 --duration 7s --timeout 2s`. The table has goodput in
seconds 1, 2, 3 and 7, from the one run of each version that had a quiet host and reached that capacity. Four other runs were slower, and on average in the same order.

| Offered | Adaptive limits only | With priorities, the 250 to 400 ms bound, and halved windows |
|---|--:|--:|
| Direct, 16 clients, 16,000/s | 0, 1,547, 2,498, 2,463 | 2,320, 2,503, 2,871, 2,979 |
| Coordinated, 16 clients, 38,000/s | 624, 1,024, 4,221, 11,314 | 380, 3,894, 10,010, 10,324 |
| Direct, 2,000 clients, 16,000/s | 0, 0, 0, 951 | 0, 216, 1,296, 1,513 |
| Coordinated, 2,000 clients, 38,000/s | 0, 0, 0, 5,550 | 181, 246, 457, 4,435 |

The limit started at 4,096 and needed seconds to fall, and meanwhile each owner admitted different requests. The soft target also went from 300 to 200 ms. The
changes were not measured apart.

With two cores and 2,000 clients, on a host that took CPU time away, direct votes gave about 2,300/s both at 4,500/s and at 13,500/s offered. Coordinated mode gave
about 11,000/s at 13,000/s, and 9,000 to 12,000 from the second second on at 39,000/s, in the two quietest runs. So goodput does not fall with the offered rate. But a direct
verdict then costs 800 µs against 375 with 16 clients, and the highest rate that 2,000 clients sustain without holds was not measured.

Pausing a flow at a window of four instead of one gained nothing in three alternating runs (bench/rejected/pause-small-windows.patch).
