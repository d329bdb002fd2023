# Refilling from one peer's log

An empty disk filled at about 70 MB/s on four shared CPUs, and at 150 to 190 MB/s between machines. Ninety days are about 2.9 TB, so two hours need 400 MB/s.
[The rules of recovery](rules-of-recovery.md#refilling-an-empty-disk) have the steps and the safety argument.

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

A peer lists up to eight *outliers* per epoch apart from its highest round. It first found them in the last block of a run whose highest round is isolated, or whose rounds are sparse; [forgeries](authentic-round-bounds.md) later changed that.
Random rounds still need a copy of each key from enough peers. A filter of the live epochs' keys would remove that, at about 60 MB per day of history; it was not built.

## Measurements

`bench/cmd/largestore` with six nodes and 366 requests a second on one otherwise idle virtual machine: 32 AMD EPYC CPUs without IFMA, and one disk that `dd` writes at 2.0 GB/s, or 0.3 GB/s into untouched memory.
Records have nine signatures. Rates count from the start of the process, and p99 covers the whole refill. Nothing was measured between machines, or above four million decisions.

| Each run | MB/s | p99, times normal |
|---|---|---|
| Before, at 9ab59b91, one million decisions; the load includes the deletion | 175 | 10.4 |
| The first import, three million decisions with ten signatures; the same deletion | 317, 464, 449 | 7.7, 4.7, 3.3 |
| With checkpoints that wait for each 256 KiB, four million | 210, 347 | 4.9, 2.8 |
| That, with the target in memory | 586 | 2.7 |
| With the writeback beside the copy, as now | 359, 478, 523 | 6.6, 4.4, 4.0 |
| That, with all six stores in memory | 548, 546, 552 | 2.9, 2.8, 3.4 |

**Both goals are missed: 600 MB/s, and 1.5 times normal.** The node writes 1.07 bytes per stored byte, so this disk would allow 1.9 GB/s. The target's event loop is the bound.
With the target in memory it was 87% busy: 25% decryption, 32% the socket and copies, and 24% the batches. The index took 64% of another CPU, so a link that is read off the loop would give about 1 GB/s. That was not built.
The source used 1.7 CPUs. RSS at the end was 280 to 370 MB.

In memory, p99 rose from 1.8 to between 5.1 and 6.1 ms. The generator's own delay rose from 0.6 to between 1.2 and 1.7 ms, so a part is the shared machine.
A verdict also needs all four undisturbed owners. The two causes were not separated.

| Seconds, each run | 8,000 epochs, four million decisions | 182,000 epochs, one million |
|---|---|---|
| An empty disk's first vote | 0.37 to 0.54, in six runs | 2.31, 2.21 |
| The next vote after a damaged record | 0.38 | 0.40 |
| A group that restarts during the refill decides a new and an old key | 1.71 | 1.77 |

With 182,000 epochs, about 1.6 s pass before the fences, in which the node replays the registry log. That store also imported at only 240 MB/s. Its flushes have many more epochs
than real ones, which is the likely cause, but that was not confirmed. On four CPUs that other work saturated, its first vote took 7 and 9 s, for a reason that was not found.

At 520 MB/s, 4.4 billion decisions of 683 bytes take 96 minutes. That assumes that the rate holds with full partitions and large segments, and a network of 5 Gbit/s.

## Evidence

The simulator checks that an imported record never lacks a part of the one that it replaces, and that a node which claims an export has its accepted marks. Two thirds of its schedules import.
28,000 of them had no safety violation, and one hold in which no import ran. Each of 16 mutants of the import and the outliers is detected.
No mutant covers the atomicity of a batch with its progress, or the refusals for orphans and for a source with lost records.

## Ranges inside large records

The slow import with 182,000 epochs had another cause than the one guessed above. A range may start anywhere, so the source searches backward for the start of a record. Inside a
registry entry of megabytes it probed every byte, again after each doubling of the distance, and again for each range of 128 KiB. That was 87% of the source's time in `ReadRange`, or 4 s of CPU.

The search now skips the bytes that are no record tag, and probes no position twice. On six shared CPUs with all stores in memory, one run each, the import of 860 MB took 2.1 s instead of 4.7,
and p99 during it was 2.4 times normal instead of 8.2. Of the 1.2 s before the node's fences, a quarter are registry snapshots that the next entries supersede. They stay, because all nodes take them at the same log sizes.

Three alternating rounds on the 32 vCPUs and their disk, with 182,000 epochs and 790 MB, confirm the time but not the p99:

| | Ready, s | MB/s from the start of the process | First vote, s | p99, times normal |
|---|---|---|---|---|
| Every byte | 5.2, 5.1, 5.6 | 153, 154, 143 | 1.96, 2.02, 2.33 | 3.9, 3.2, 3.7 |
| Tags only | 3.2, 3.8, 3.1 | 245, 208, 254 | 1.97, 2.48, 1.81 | 3.4, 3.7, 4.3 |
