# An export of 2 TB a day

The export was one file, written through `encoding/json` under one lock, after the marks of up to five owners had each gone through temporary files.

## The limit

A day is 3.6 billion lines of 550 bytes. A disk that writes 1 GB/s takes 1.8 million lines a second, so half its speed leaves 1.1 µs per line and core.
Each line needs the marks of three owners, about 200 bytes on the network. Temporary data competes for the same disk.

An owner reads a mark in 1.2 µs, but under load it pauses for 200 µs after each 500 µs, and probably for longer, because Go rounds short sleeps up. One group under load yielded
60 to 100 MB of lines a second, with 1 or with 8 threads per node, at 1.1 to 1.3 times the normal p99. So the command reads 16 groups at once, and a mesh
of a few groups does not fill a fast disk. Its export is small, though: a busy group's day takes about three minutes at the higher rate.

The large-store benchmark's 42 MB/s for one group includes the whole prune command, which takes over a second without any export. The rest was examined with `qcmesh acceptances`, which shares the scan and the join,
on six cores of a busy machine, for 455 MB of lines:

| Seconds | Cold | Warm |
|---|--:|--:|
| Idle group | 7.7, 11.1, 11.4 | 7.5, 5.3, 6.0 |
| 333 certificates a second | 13.0, 10.4 | 12.0, 10.2 |

Under load the page cache makes little difference, and a warm scan takes almost twice as long as on an idle group. That points to the owners' pauses, which protect the p99, so they stay.
The command itself used 5 to 6.5 s of CPU, and it writes a group's lines only after its scan, so a scan without pauses would not fill a disk either.

## Steps

`BenchmarkExport` has fake owners in the same process, over TLS. The machine had 32 cores and a load average of 30 to 60, so single runs vary by a third.

| Step | Measured on four cores | Result |
|---|---|--:|
| Before | 3 groups, disk | 47 MB/s; 65 allocations per line |
| A majority in step, a join before the disk, sorted runs, an encoder per group | 3 groups, disk | 441 MB/s; 9 allocations per line |
| The same, with a Go map as the join table | 3 groups, tmpfs | 290 and 322 MB/s |
| A table of 4-byte indexes instead | 3 groups, tmpfs | 506 and 519 MB/s |
| Runs of 131,072 marks | 4 groups, tmpfs | 477 and 519 MB/s |
| Runs of 65,536 marks | 4 groups, tmpfs | 498 and 546 MB/s |

The four changes of the second row were not measured apart. With 16 groups on eight cores, alternating with `dd conv=fsync` of the same size:

| Export | `dd` | Share |
|--:|--:|--:|
| 454 MB/s | 543 MB/s | 0.84 |
| 542 MB/s | 945 MB/s | 0.57 |
| 649 MB/s | 994 MB/s | 0.65 |

The process, with its fake owners, peaked at 1.2 GB. The temporary file had 10.3% of the bytes of its group's lines.

The CPU time of a line is about 3 µs on this machine: a quarter decodes protobuf, and the join, the sort, the merge, the encoding and the write
take 5 to 15% each. A packed encoding of marks would remove most of the first part, and the long slices at the owners. It was not built, because the released
`epoch_marks` would have to stay beside it.

## The join

A line has the members of all marks of a digest, and a later version of a record may add some. So no line is final before its group's scans end.

| Option | Result |
|---|---|
| Write a line once three owners have sent it | A re-check with other signers would give a second line, or lose them. Not built. |
| Join one range of keys at a time in memory | No temporary file, but epochs are interleaved in the log, so each owner would read its day at random. Not built. |
| Partition by hash into 64 files | The earlier design. Every owner's copy is written, and memory grows with a 64th of the group. |
| Join in a table, write it as a sorted run when it is full, and merge the runs | Chosen. A small export writes no temporary file, and the merge needs 4 KiB per 65,536 marks beyond its first 16 MiB. |

The table removes copies only if they arrive close together. The command therefore takes the next page from the owner whose marks are the oldest so far. A count of
marks would drift, because owners have different numbers of replaced records. If the logs have different orders, the result is the same and the temporary file up to three times as large.

All five owners get the first request, and the first three to answer continue. Before, all five scanned until three had ended. The price is that an owner that stops
in the middle of a scan now costs one timeout, and its replacement starts from the beginning.

## Files

Files have hidden names until all are synced and the registry shows no concurrent prune or restore. A full file is synced in the background while the next one fills.
Writes share one lock, which the profile puts at 0.26 µs per line, or 2 GB/s.
