# Refilling from one peer's log

An empty disk filled at about 70 MB/s on four shared CPUs, and at 150 to 190 MB/s between machines. Ninety days are about 2.9 TB, so two hours need 400 MB/s.
[Recovery](../../docs/recovery.md#refilling-an-empty-disk) has the rules and the safety argument.

## What bounded it

The earlier copy had three costs per record, which follow from its design. [Growing history](growing-history.md) has its profiles.

| Cost | Bound |
|---|---|
| Each of five peers read its whole log for summaries, and the node looked up every one. | Five log reads and five lookups per record |
| The event loop decoded, joined, hashed and encoded each record. | One CPU |
| A commit is written twice to the journal and once to a segment. | A third of the disk's write rate |

## Options

| Option | Outcome |
|---|---|
| Fetch disjoint keys from all peers | The earlier design, and still the fallback. It has all three costs. |
| Stripe an import over several peers | Not built. Their logs differ, so each would read all of its log to send a part, and each would be slowed. With one source, four of six owners are undisturbed, and the target is the bound. |
| One source, and range digests for the other peers | Not built. Every peer would read its whole index, 75 GB at 90 days, and live epochs always differ. It would also cover a salvage that cannot name its losses, which stays slow. |
| One source, and its cursors for the other peers | Chosen. Anti-entropy has already compared those logs, so the other peers read only their last second. |
| Copy the source's files | Not built. They have its metadata and its store ID, and would be inserted below the early votes, which the index and the salvage do not allow. |
| Import below the live log | Not built, for the same reason. The batches are appended instead, and a header lets a scan skip each. |

A peer used to skip a refill if its cursor had passed the refill's. A silently reverted source reuses positions, so that proved nothing; an export's ID does.
The earlier skip also needed every early vote written again after the refill. A review found that a repair of such a record then left its only copy in the skipped part. An early vote is now never in one.

The quorum model is unchanged: a recovery still joins the records of the same owners.

## Mistakes on the way

| Mistake | Found by | Correction |
|---|---|---|
| An import dropped void marks, so an earlier version revived the mark, and owners differed for good. | 2 of 1,250 schedules with restores | An import takes its source's void marks. |
| The inherited cursors ended with the recovery, so a peer that was down was later compared whole. | A slow restart in the benchmark | They stay until a salvage. |
| The window reached 8 MiB within one round trip, which would fill a slow link with resends. | Reading | It changes by half per round trip. Only a model of a link tests that. |
| The benchmark deleted the old store under load, which stalled every node on that disk. | p99 did not improve with the target in memory. | The deletion precedes the load. |
| The client's redial backoff was suspected for a damaged disk's late vote. | The node's log | The node waited 1.6 s before it reopened the store. After corruption it no longer does. |

One case of the first remains, and loses no acceptance. An owner that has neither a mark nor its void version can cover an export that has the mark, if pruning has removed the mark's version from each log that it read.

## Enormous rounds

A peer lists up to eight *outliers* per epoch apart from its highest round. It finds them in the last block of a run whose highest round is isolated, or whose rounds are sparse.
Random rounds still need a copy of each key from enough peers. A filter of the live epochs' keys would remove that, at about 60 MB per day of history; it was not built.

## Measurements

