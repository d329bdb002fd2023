# Bytes that no account held

## Problem

One identity could grow a verifier far beyond its 128 MiB of buffers, and a gateway had no limit on connections.
Each figure is one run on a shared machine.

| Input of one identity, 15 s | Peak RSS before | After |
|---|--:|--:|
| 64 connections that request TLS key updates | 107 MiB, and 83% holds for another identity | 31 MiB, no holds |
| Proofs with a 64 KB mesh name | 419 MiB | 120 MiB |
| Valid requests, each after one with 670 signatures | 394 MiB | 203 MiB |
| 1,024 incomplete frames | 153 MiB, none closed | 116 MiB, all closed |

In a second run of the third row, the live heap stayed at or below 84 MB. The rest is the garbage collector's headroom.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What crypto/tls holds | Follow the record headers, and subtract the plaintext. The remainder is control messages, of which 256 bytes are allowed. | Bounding only the replies leaves the key derivations on the event loop, and 256 KiB of an incomplete handshake message. |
| Pooled buffers | Content that waits moves to a buffer of at most four times its size. | Charging the capacity bills one client for another's burst. |
| Decoded slices | An open vote copies them. | Taking the decoder's slices took the capacity of an earlier, rejected frame with them. |
| Peer links | Four per node key | In the clients' memory pool, a flood of clients could close peer links. |
| Gateway accounts | One per connection for requests | With a single account, one caller's burst uses up everyone's open calls. |

A wrong guess: the limit on HTTP/1.1 header lines looked for the HTTP/2 preface in the first read. net/http reads only 14 bytes
of it first, so the limit sometimes reset a busy new gRPC connection.

## Bursts at a gateway

The client's backlog is a stack. A burst kept it full, so the calls at its bottom expired although the mesh had capacity.
A fixed window in the gateway would either limit a distant mesh or exceed a slow one, and calls for a failed group would fill it.
Each connection now has at most one new call in the backlog, and such calls leave it in order.

| 100,000 certificates on 50 streams | Before | After |
|---|--:|--:|
| Holds in the burst | 22,933 | 0 |
| Holds of another caller | 75 of 514 | 0 of 341 |
| That caller's p99 | 1,723 ms | 110 ms |

## What net/http holds

The flood test failed in a race build with 957 MiB resident. These are MiB at node-0 after 0.8 s of each flood in sequence, one run each on a busy machine.
"Go" is what the runtime has mapped and not released. In a normal build, the resident size was at most 18 MiB above it.

| Flood | Normal: resident, heap, stacks, charged | Race: resident, Go | Normal, after | Race, after |
|---|---|---|---|---|
| The six before these, at most | 58, 27, 2, 20 | 265, 55 | 63, 34, 2, 21 | 253, 56 |
| Stalled bodies | 117, 82, 30, 74 | 519, 109 | 111, 72, 25, 128 | 439, 92 |
| Responses without a window | 265, 118, 74, 84 | 1,276, 207 | 168, 83, 42, 128 | 939, 157 |
| The same for 8 s | 333, 100, 81, 84 | | 175, 90, 41, 128 | |
| Invalid headers for 8 s (new) | **3,341**, 2,181, 1,026, 3 | | 52, 17, 6, 0 | |
| Scrapes, the last | 93, 26, 2, 1 | 2,140, 83 | 114, 47, 7, 4 | 988, 68 |

So most of the 957 MiB was the detector's, which it keeps after a flood. The test now measures the runtime's memory in a race build. But the search found real faults:

| Fault | Change |
|---|---|
| A call has 16 KiB of heap and stack, and the collector doubles that. It was charged 10 KiB. | It counts 32 KiB. That leaves an identity about 3,400 open calls instead of 8,192, so a connection carries 3,072, and the rest wait in the client. |
| net/http answers invalid headers without a handler, and waits for a window to do so: 262,000 goroutines. | The connection counts the streams that it reads, less those that reach a handler. |
| `OPTIONS *` has a handler of net/http's own. | It is disabled. |
| A rejected call kept its unread body, and a declared length allocates up to 16 KiB for the first byte. | The body is closed, and the allocation is charged. |
| An unread stream fills its window of 256 KiB. | The connection counts the bytes that it reads, less the credit that net/http returns. |

Two options for the windows were not built. A fixed charge per stream would cut a verifier's idle streams from 4,000 to 1,100. A charge to the same
pool as the unanswered requests would deadlock: those wait for the memory that only reading the window frees.

The race build also showed holds for the other client beside a flood of lookups, with a p50 of 1.7 s. A held lookup was charged 5 µs. Where it takes over twice that, the identity
never stays in debt, and probably each pass of the loop read all of its connections. It now costs `CostShed`, and that p50 was 17 ms.

## Still uncharged

- The collector's headroom over a stream's and a connection's own buffers. Many identities that flood together were not measured.
- What a lying node can add: accounts for invented client names at a verifier, and addresses in a client's directory.
