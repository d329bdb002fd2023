# A store with 45,000 files

## Problem

Ninety days are about 45,000 segments at their smallest size. At a884166 all stayed open, and the monitor made three system calls for each every 2 s.
A scrub of one file a minute would take a month, and started at a random file after each restart.

## Descriptors

Segments and runs share a pool of 2,048 descriptors, with eviction of the least recently used of a sample (large-store-measurements.md). A read takes no lock and holds no reference: it fails if an eviction closes its
descriptor, and is repeated. `GetCached` never opens a file. A file keeps its descriptor from a write until the next successful sync, so no caller pins anything.
The pool does not compare inodes when it reopens a file. Checksums are salted per file and the monitor checks sizes, so a replacement is either an equal copy or is detected.

Larger segments would also reduce the count, but a repair and the space needed by a prune grow with them.

## Scrubbing

| Record of progress | Result |
|---|---|
| None: the wall clock selects the file | The files that are due during a downtime are skipped. |
| A field of the manifest | A format change, and 1.4 MB written per scrubbed file |
| **The last salt, in a 12-byte file** | Salts order segments, runs and the journal alike, whatever is added or removed. If it is lost, the scrub continues at a random file. |

The scrubber also had a defect. It dropped an error if the manifest had changed meanwhile, which a busy store's often has. It now drops one only if the file is no longer listed.

## Figures

`go test ./internal/storage -run XXX -bench NinetyDays -benchtime 5x` with `GOMAXPROCS=4`, a warm page cache and a busy machine. The files have a 1,024th of their real size.
The ranges cover the stores of all runs. The old code was not measured, because the machine allows 20,000 descriptors.

| | 45,047 files | 61,877 files |
|---|--:|--:|
| Open, s | 0.42 to 0.68 | 0.58 to 0.61 |
| Descriptors of the process after a scan of the whole log | 2,064 | 2,064 |
| Heap, MiB | 36 | 53 |
| Idle CPU, % of a core | 0.13 to 0.17 | 0.18 to 0.25 |
| `GetStats`, ms | 0.16 to 0.39 | 0.19 to 0.49 |
| A manifest write, ms | 6 to 19 | 8 to 11 |

Open still takes the size of every file, so that it finds a truncated one at once. With cold inodes it was not measured. Neither was the CPU that a scrub of full-size files adds at 4.6 MB/s.

The manifest is still rewritten whole. At a group's share of the peak that happens about once a minute for a flush, which delays no commit, and every four minutes for a new segment,
which delays the commits of one owner. A log of manifest changes would save those milliseconds for another format and its recovery.
