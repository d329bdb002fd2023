# A store and a recovery whose cost follows the data concerned

This entry was written before the code. It has the design, its safety argument, and the options that were dropped on paper.

## Problem

Ninety days of a group's share of the peak are 2.6 billion decisions and 2 TB per node. At a884166 every repair and maintenance job reads
all of that. With 21 million decisions a refill took 91 s, during which the node cast no vote. A group that restarted soon afterwards held every
call for 189 s, because no peer had a cursor into the refilled log. One bad checksum cost 219 s, and pruning 1,000 records wrote 800 MB.

N is the group size and W its majority.

## The store

The log and its record format do not change, so neither does the commit path.

**Partitions.** Index runs merge as before, but only up to a size limit. A run at that limit, with the range of the log that it indexes, is a
*partition*. It is never merged with younger ones. Every run has a summary per key space: the lowest and highest round, the number of entries, and
the earliest and latest time in its records.

**Range fingerprints.** A record's *hash* is SipHash of its key, keyed with its fingerprint. The fingerprint is keyed with the mesh's secret,
so a signer cannot search for sets with equal sums. A range's fingerprint is the sum of the hashes of the latest record of each unpruned key in it.
An index entry stores a *delta*: its hash minus that of the version that it replaces. The flusher finds that version, which for a new highest round needs no read.
Merges add deltas, and runs store prefix sums, so a range costs a few blocks per run that it cuts, whatever its size.

> **Index invariant.** An entry leaves the index only if its key is pruned, or by a merge that adds its delta to a newer entry of its key.

**Selected scans.** A scan takes a set of key ranges, and returns their summaries in log order. It skips a partition without such keys, reads the
index of one with few, and reads the log of one with many. An index lacks versions that a later one in the same run replaced, and pruning moves
records to the end of the log. So each page says how far the scan must now continue.

**Pruning** hides a range at once. A segment is deleted when at most about 4% of it is live, after those records are appended again. A run
is rewritten when nearly all of it is pruned. Long-lived epochs among short-lived ones could keep every segment above that limit, so the deadest segments are also rewritten
while dead bytes exceed a fixed share of the store.

**Damage.** The index says exactly which keys had their latest version in a damaged range of a segment. Each gets a *tombstone*, a record
that reads as absent and has hash 0, so no older version reappears and the sums stay exact. The disk is then known stale, and an
ordinary comparison finds what is missing. A damaged run is rebuilt from its partition's segments, and loses nothing.

**Conversion** from formats 2 and 3 is that same rebuild, for one partition after another, in the background. The old runs answer lookups until it ends.
Until then the store has no range fingerprints, and every range counts as different. Log positions do not change, so the cursors of the previous release stay valid.

## Copies

A cursor keeps its meaning: *this node has joined everything that the peer held at this position*. There is now a second way to reach a target
position T, for a node that has no cursor or one far behind:

1. The peer describes its keys as ranges with fingerprints, from a state that includes T. The node drops those that equal its own, and asks the peer to split the others, until a range is
   small or mostly missing.
2. It scans the peer's log up to T for the remaining ranges, and fetches what differs, as before.

If a range's fingerprints are equal, the node holds the peer's latest record for each key in it, and records only grow. So both ways give the same
guarantee, and the safety argument of recovery does not depend on which one ran. Only one peer at a time serves a large difference. The comparisons with the
others then find almost nothing, and a majority of the group stays free of that work.

## Voting before the copy ends

A start has three phases.

| Phase | Votes on | To a recovering peer it is |
|---|---|---|
| Recovering | Nothing | Not active |
| Catching up | Keys outside its *missing set*; the registry log | Not active. It is known stale if it was so before. |
| Complete | Everything | Active |

Reserving, fencing and the choice of the peer set are unchanged, and only complete nodes count as its W active peers. If the copy does not end at once, the node asks the
fenced peers for the highest round that they hold in each key space, sealed or not. Once as many peers have answered as the copy needs, its missing set is every key at
or below one of those rounds, and it is catching up. The recovery goes on unchanged, through new attempts if peers restart. When it ends, the node is complete.

| Rule | Without it |
|---|---|
| 1. The highest rounds come from the start of the peer that answered the fence, from a state that includes the fence, and from enough peers of one valid attempt. The node first pulls the peer's registry log, because the list omits pruned keys. | A key that a peer acknowledged is outside the missing set. |
| 2. For a key in the missing set, a node casts no vote, and answers no merge or read. It answers an audit from a majority read, and no scan for marks at all. | A half-filled disk hides an acceptance. |
| 3. A node that is catching up is not one of a peer's W active sources, and tells no peer that it is superseded. | Two successive refills lose a record. |
| 4. The flag *known stale* stays on disk until the node is complete. | Three half-filled disks pass a cold start. |
| 5. The missing set belongs to one incarnation and is never stored. A node stops voting before it takes a new incarnation. | A rolled-back node resumes with a set that is too small. |
| 6. The anchor and the reports rise from the first vote. | A memory snapshot from during the refill goes unnoticed. |
| 7. A node that is not known stale votes early only after it has heard the nodes that a cold start would ask: all peers and a majority of its witnesses. | Its new reports overwrite the only evidence of its rollback while its disk is still stale. |
| 8. Under a restore order, rule 4 does not apply: the flag is cleared, and the order used up, when the node starts to catch up. The restore seals every earlier epoch as incomplete, and the group serves nothing before that. | A restart during the refill needs a second restore. |
| 9. A cold start without a restore order fences all peers, but waits only briefly for the records of those that call themselves known stale in both their reservation and their fence reply. | A half-filled disk delays the whole group. |
| 10. `/readyz` and `status --safe-to-stop` treat a node as ready only when it is complete. | An operator who replaces disks one by one, waiting for readiness, empties a majority. |

### Why it is safe

Take one key k, and call a node *active for k* if it is complete, or catching up with k outside its missing set. The claim is that each execution, seen for k alone, is one
of the earlier protocol, whose argument is in docs/architecture.md.

A node that becomes active for k by catching up has reserved and fenced at a valid peer set. By rule 1, enough of those peers held no record of k at
their fences. The earlier protocol's copy of k from them would have been empty, so that protocol could have activated the node at this very moment. Fence
vectors, the registry log, proofs and Paxos state arrive with the fence replies, so they are complete by then. Later attempts use the same
incarnation and only join records, which anti-entropy may do at any time. For k inside the missing set, rules 2 and 5 make the node a recovering one.

Peers treat a node that is catching up as not active even for keys on which it votes. That only makes them ask more: W other peers, or all.
The argument for a cold start does not need the peers to be inactive. It needs fewer than W stale disks, and a disk counts as stale until its node is complete.

For rule 9: every counted write has W owners, each of which holds it or is stale. Fewer than W are stale, so one holder is not, and it is either the
recovering node or a peer that is not known stale. The brief wait is slack for faults beyond that bound.

[Voting before the copy ends](early-votes.md) has the review of these rules, and the measurements.

## Options dropped on paper

| Option | Why not |
|---|---|
| Complete range by range, newest first, with peers as sources for the ranges that they have completed | It needs per-range cold starts and per-range restore permissions. Copying in key order also reads 780-byte records at random from a day's 22 GB. Its gain is a vote on old keys during a refill, when three complete owners exist by the stale-disk bound. The price of dropping it: one enormous round keeps its epoch, and only that one, in the missing set until the refill ends. |
| Fetch a missing key from W peers when a request needs it | It works only while W other peers are up, and they then decide without this node. |
| Replace cursors by fingerprints entirely | A store that is converting has no fingerprints, so an upgrade would hold old keys for an hour. Under load, live epochs always differ by the requests in flight. |
| Let peers' cursors skip the records that a refill copied | Unsafe. A, B and D acknowledge a write, D last. A is refilled from B, and D is then rolled back to between A's refill and its own acknowledgement. If D recovers from A, C and E, it skips the write. |
| Sum all index entries, without deltas | Safe, but a key that is updated in a later partition differs forever from a refilled peer's single version. |
| Drop the entries of a damaged segment from the index | An older version, whose segment may be gone, would count in the sum and match a peer's. |
| A leveled index with disjoint key ranges | Epochs that never end make each merge rewrite one file per epoch, and a lost file cannot be rebuilt from a bounded part of the log. |

## What is built

The partitioned index, the conversion, copies by range comparison and early votes are in the product. early-votes.md corrects rules 1, 2, 5 and 9.
The design had one more flaw: a run that is rebuilt after one of its segments was deleted makes later sums wrong, so a rebuild must call `correctDeltas`.

[local-repair.md](local-repair.md), [proportional-pruning.md](proportional-pruning.md) and [many-files.md](many-files.md) cover repair, pruning, open files and the scrub.

Exposure and retention use the summaries: see [mark-scans.md](mark-scans.md) and [export.md](export.md).
