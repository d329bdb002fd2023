# From conflict to stored

## Problem

On 600 verifiers over 120 machines, a conflict took 49 ms at p50 and 114 ms at p99 to become stored evidence, and 87 and 256 ms for a
signer in 100 committees (full-mesh.md). The goal is 100 ms at p99.

| Step | Before | Now |
|---|---|---|
| Proofs to the registry group | Half a round trip, after five handshakes on a node's first proof | Half a round trip |
| Evidence entry | Two round trips, two fsyncs | One and one |
| Barrier over G groups | One and one. 10 G packets on one thread, and handshakes during the mesh's first 119 s | Two to three round trips, one fsync. About 2 G packets on each of five threads, and handshakes during the first 15 s |
| Marker entry | Two and two, often behind the marker of a narrower barrier | One and one |
| Marker to the coordinator | Half a round trip | The same |
| Signature checks per node, for the load's three proofs | 12 | 6 |

No step waits for a tick.

## Measurement

`go test ./internal/simulation -run none -bench ConflictToStored -benchtime 100x` runs the production code of 600 nodes in simulated time,
with assumed costs: 3 ms per round trip, 50 µs to send and 30 µs to receive a packet, and 10 ms plus 1 ms of CPU per handshake. It has no
other load, and computation is free. The old code's medians on warm connections, 41 and 84 ms, are near the fleet's 49 and 87. Its tail is
not a prediction. Each figure is p50 / p99 in ms, over the first conflict of 100 meshes, and each row adds to the row above.

| Change | 32 groups, 20 s after the start | 120 groups, 20 s | 32 groups, 125 s | 120 groups, 125 s | Packets of the busiest node, last case |
|---|---|---|---|---|---|
| None | 162 / 170 | 715 / 737 | 41 / 54 | 84 / 88 | 1,269 |
| Relays | 62 / 74 | 153 / 381 | 43 / 58 | 57 / 68 | 340 |
| Early connections | 36 / 47 | 42 / 55 | 38 / 50 | 43 / 57 | 343 |
| No phase 1 | 27 / 41 | 34 / 45 | 28 / 40 | 34 / 47 | 330 |

Up to here all three signers had the wide barrier. The benchmark now gives it to one, as `qcmesh load` does.

| Change | 32 groups, 20 s | 120 groups, 20 s | 32 groups, 125 s | 120 groups, 125 s | Packets of the mesh, last case |
|---|---|---|---|---|---|
| The same code | 32 / 45 | 35 / 133 | 31 / 39 | 36 / 47 | 10,903 |
| One marker entry per conflict | 28 / 45 | 35 / 133 | 27 / 39 | 33 / 46 | 8,517 |
| A failed relay is detected by missing pushes, not by missing votes | 28 / 40 | 33 / 43 | 28 / 42 | 34 / 46 | 8,516 |

Real processes were a poor instrument: 150 nodes on tmpfs and six cores that other work shared, with four conflicts a second over all 30
groups. The old code had a p50 of 71 to 119 ms and a p99 of 164 to 414 (four runs), and the new code 60 to 102 and 173 to 287 (six runs).
Verifying each proof once lowered the verifiers' CPU by 5% in both of two rounds, which is less than the variation between rounds.

## Why it is safe

**No phase 1.** An acceptor answers phase 1 for index i only if its log has exactly i entries, so it has accepted nothing beyond i. Its
promise holds for every later index. A majority of such answers is therefore a complete phase 1, with no accepted value, for all of them.
Rollback changes nothing, because a counted vote survives as any acknowledgement does: the node recovers the promise, and the log or value
behind a vote, from a peer. That needs three rules, each with a scenario and a mutant:

1. The promise carries over when the log grows.
2. Recovery joins a peer's promise even if the peer's log is shorter. That peer may be the only reachable one that promised.
3. A rejected ballot is never used again, since it has already proposed a value for this index. A restart forgets the ballot, and the next
   one has a new incarnation.

**Relays.** A reply says that an incarnation holds a prefix durably, which is true whoever asked and however late it arrives. A relay
forwards it unchanged, with its vector, and one node counts each group under the discard rule as before. Relays make old replies common,
so the comparison with the barrier's size has its own mutant now.

**One verification.** A check is skipped only for a proof that equals a verified one in every field (one scenario, one mutant).

## Rejected

- **No gossip of an entry to the groups of its barrier.** It saved 10 to 13% of the messages on the local mesh, but p99 was 442 and 461 ms
  against 173 and 234. That may be noise; gossip also covers for a slow relay, so it stays.
- **One relay inside each group** (not built). The barrier would wait for the slowest of 120 single nodes.
- **A share of the groups for each registry owner** (not built). It would wait for all five. With shares by slot, any three suffice.

## Limits

When registry owners fail together with owners at other slots, as with a site, the next barrier takes an extra 100 ms for the direct
resend. The proposer then asks those slots itself, over connections that take 119 s after its start to open.
