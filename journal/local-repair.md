# Repair of one file, and conversion

At a884166 any damage caused a read of the whole log: 219 s at 21 million decisions (large-store-design.md). A repair now reads the damaged
segment, its run and the log after the checkpoint, or the segments of the damaged run.

## Decisions on paper

| Decision | Alternative, and why not |
|---|---|
| One empty marker per damaged file | A list inside `CORRUPT` can be torn, and needs a data block on a full disk. |
| The plain marker of a884166 salvages the log after the checkpoint | Ignoring it could take damage to the last commit for a torn write. Older damage fails its checksum again when it is read. |
| Tombstones are log records | Tombstones only in the index would vanish with a rebuilt run. |
| A salvage writes the manifest once, after the tombstones | The first version wrote it before them. After a crash it no longer knew what had been lost. |
| Open rebuilds a damaged run | A rebuild in the background would have to block every lookup that reaches the partition. |
| The compactor saves an unsynced copy of the manifest, which a salvage treats as an old manifest | Runs do not store their ranges, so they cannot replace it. A second synced write would delay each rotation. |
| The compactor converts one partition between merges and prunes | A goroutine of its own would race with the deletion of segments. |
| A conversion waits for free space | It would otherwise fill the disk of a working node at every start. |

## What the design and the first version got wrong

| Case | Effect | Correction |
|---|---|---|
| Pruning deletes a segment before it is converted | Later runs subtract entries that no converted run has. | The conversion ends with a flush, and computes their deltas again. |
| The same, and a legacy run is lost after the last partition is converted | That last step never ran. | The loss of legacy runs always corrects the later ones. |
| Two runs are lost | A third was corrected between the two rebuilds, against an index with a gap. | All corrections follow the last rebuild. |
| The log after the checkpoint is damaged just after a prune | The runs list records of a deleted segment. Their fingerprints equal a peer's, so nothing copies them. | Pruning flushes before it deletes. |
| A record and its run are lost | That uncovers an older entry, whose segment may be deleted. | The salvage also checks the runs from the lost run's `oldestReplaced`. |
| A saved proof is lost | A start stopped at the gap, and forgot the later proofs. | The start after a salvage reads past gaps, and fills them. |

Any other lost metadata key reads as on an empty disk. A lost identity is adopted again, and a lost registry entry or placement discards the snapshot.

An older version still reappears if no index has the lost record: it was after the checkpoint, or its run is lost too.
The disk is known stale in both cases, and the fingerprints are those of the surviving records, so the comparison with a peer replaces it.

## Measurements

All ran on one 32-core machine that other work kept at a load of 20 to 60, with stores from bench/cmd/largestore. Each range is of three runs.

Open on a file system in memory:

| Damage | 3.2 million decisions, 2.5 GB | 30 million, 24 GB |
|---|---|---|
| None (one run) | 0.04 s, 33 MB read | 0.09 s, 22 MB |
| One sector of a segment | 0.17 to 0.26 s, 174 to 281 MB | 0.23 to 0.28 s, 173 to 210 MB |
| A whole segment | 0.43 to 0.61 s, 145 to 159 MB | 0.55 to 0.61 s, 147 to 163 MB |
| A partition's run, rebuilt on one core | 2.45 to 2.76 s, 2,360 MB | 2.61 to 2.95 s, 2,340 MB |
| The same with 8 workers | 1.21 to 1.25 s | 1.16 to 1.26 s |

From the detection of damage to the node's next vote, in a group of three under load, with 180,000 epochs. The first three rows have 3.2 million
decisions on one disk that all nodes share, with an empty page cache.

| Version | Segment | Run |
|---|---|---|
| The reopen waits for the open requests | 3.55 to 3.73 s | 4.24 to 5.31 s |
| The repair runs while they time out | 1.76 to 2.07 s | 2.41 to 2.94 s |
| And the salvage keeps the registry snapshot | 1.65 to 1.76 s | 1.91 to 2.88 s (the same code for a run) |
| The last version, in memory, during race tests: 3.2 million | 1.86 to 2.01 s | 2.40 to 2.71 s |
| The same with 32 million | 1.83 to 2.36 s | 3.22 to 4.53 s |

A wrong guess: removing the 1.6 s of back-off gained nothing by itself (3.33 to 3.46 s against 3.46 to 3.81 s), because the open requests take as long.
With the disk saturated by other work, the first row's version needed 6.7 and 8.2 s for a run. A rebuild reads about 2.3 GB, so 5 s need a disk that reads 500 MB/s.

Three repairs are not bounded by one partition. A lost legacy run is rebuilt from all of the unconverted log. A salvage during a conversion reads all legacy runs.
A run that is rebuilt with another sum causes a rewrite of each later run that replaces an entry from before its end.

**Conversion.** Three nodes on one disk each had 4.2 million decisions (3.2 GiB) that the storage code of a884166 wrote, and an empty page cache. They were ready
after 0.39 to 0.43 s, and converted after 11.3 to 13.9 s, under load, with every verdict right. Their index grew from 144 to 178 MB. At that rate, 90 days take about two hours.
The p99 of 20 s that included the conversion was 8.6, 162 and 215 ms, and that of the next 10 s was 5.8, 133 and 8.6 ms: the shared disk was too noisy for a conclusion.
