# Deciding a key without a leader

## Problem

At most one digest per key may be accepted, and the figure that matters is p99 while a node fails. Earlier prototypes put the
record in etcd: killing or pausing the leader stalled every request for 1.0 to 1.75 s, and no open-loop run held 40,000 a second.

## Earlier prototypes' results

These come from throwaway programs and an abstract model that preceded this code, on a shared 32-vCPU AMD Zen 5 virtual machine.
Repeats differed by up to 30%.

| Verifier on etcd 3.7 | Maximum a second | CPU µs | p99 at 20,000/s |
|---|---|---|---|
| 5 members, a transaction per certificate | 24,300 | 692 | 333 ms |
| 5 members, 64 per transaction | 41,200 | 409 | 47 ms |

| Component | Options and cost |
|---|---|
| 8 signatures | BLS aggregate 1,105 µs; crypto/ed25519 371; curve25519-voi batch 87 to 126; IFMA with tables 18 to 21 |
| Transport, both ends, 64 outstanding | Frames 8 µs; grpc-go stream 28; grpc-go unary 108; connect-go unary 267 |
| Store, batch of 256 | Pebble 64 µs; log and unbounded map 3 |
| Plain replication at 40,000/s | p99 8.5 to 11.3 ms with 5 processes; 282 to 452 ms with 600 on one disk |

| Rejected before this code | Reason |
|---|---|
| Raft or etcd per group | The leader stall above |
| Gossip alone for quarantine | A signer still counts until the news arrives |
| Leases, or a registry read per certificate | Needs clocks, or puts one group on every path |
| Overlapping owner sets that move | Up to 180,000 connections, many recoveries per process, two more modelled failures |
| A durable outbox for held certificates | The coordinator is an owner, so anti-entropy does that job |

Chosen: a grow-only record merged at a majority. A slow owner is just not among the first three to answer.

## What changed while building it

**A merge names a version instead of carrying the committee.** The plan was to send the threshold, the lineage bitmasks and the
coordinator's log size, and to have replies carry the last weight-lowering index. Instead each epoch has a version, the log size after
the last entry that affects it, and any message may name a log prefix that the receiver must pull first. One mechanism in the dispatcher
replaced separate catch-up code in merges, refusals, reads, barriers, Paxos and recovery. A merge is about 45 bytes of bitmasks
smaller and a 32-byte hash larger, and evidence against an unrelated signer restarts nothing. The cost: all five owners resolve
a committee's lineage, once.

**The Go client uses frames, not gRPC,** on the same port by ALPN, because of the transport row above. Forwarding uses the same code.

**`GetRecord` is not forwarded.** A read needs no signature check and no local copy, so any node runs it against the owners.

**Every request that meets new evidence waits for `stored`,** even one that will be accepted anyway. Answering those at once looked
harmless, but a verifier that has the entry and not yet the marker would then report as pending a signer that another had reported quarantined.
