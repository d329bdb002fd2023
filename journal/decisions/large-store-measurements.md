# Large stores, measured

Each figure is one run.

## A group of six, before and after the partitioned index

This ran on four virtual AMD EPYC CPUs with AVX-512 IFMA, at the lowest priority. Other work kept the machine's load at 20 to 340, and its disk busy.
Withheld CPU time was not recorded. So the counts of reads and bytes are reliable, the times are rough, and the p99 ratios show little.

`bench/cmd/largestore --days 90`: 182,000 epochs, 333 new and 33 old keys a second, and every verdict checked. The six nodes, the command and the load share those four CPUs and one disk.
b529839 ran first, and this design then upgraded the same mesh. It ran at a lower load.

| Decisions | 1 million, b529839 | Partitioned | 5 million, b529839 | Partitioned |
|---|--:|--:|--:|--:|
| Ready after the upgrade, s | | 1.2 | | 1.1 |
| All six converted, s | | 14.8 | | 73 |
| Exposure of 9,000 releases, cold, s | 3.1 | 1.2 | 20.3 | 1.1 |
| Retention's check, s | 26.8 | 3.3 | 169 | 3.8 |
| `acceptances` of the last minute, about 20,000 lines, s | | 3.9 | | 3.7 |
| A damaged record: next vote, s | 6.2 | 3.2 | 19.5 | 3.8 |
| Read for that, MB | 2,321 | 204 | 8,670 | 335 |
| Group restart to a verdict, s | | 1.6 | | 1.9 |
| Idle RSS, MB; descriptors | | 173; 58 | | 173; 111 |
| Normal p99, ms | 2.9 | 5.1 | 74 | 4.7 |
| p99 in the conversion | | 7.5 | | 16 |
| p99 in an exposure; in the check | 19; 9.1 | 12; 15 | 127; 67 | 15; 14 |
| p99 in a prune; in the repair | ; 7.7 | 18; 12 | ; 27 | 11; 7.7 |
| p99 in `acceptances` | | 256 | | 149 |

The times no longer follow the decisions. They do follow the epochs: with 26,000, the check took 0.8 s and the damaged record 2.2 s. A salvage still replayed the registry log.
No p99 met 1.5 times normal. That of `acceptances` was 12 to 66 ms in six later runs with 26,000 epochs. Temporary files were the wrong guess, because a tmpfs for them changed nothing. A quiet machine showed at most 6.4 ms.

The benchmark subtracts the load's write rate from a prune's bytes. That gave 1.5% of the freed bytes with 26,000 epochs, and negative shares in the runs above, whose baselines had other writes.
The first start of the filled stores took 35 and 223 s at b529839, because without cursors the owners compare their whole logs. This design does not change that, nor a refill.

## The p99 on a quiet machine

`bench/cmd/largestore --days 90 --signatures 9`, on 32 vCPUs without IFMA. The nodes, the load and the command share them and one disk. The host withheld under 0.6 s per run.
The cells have the p99 in ms. Rows are in the order of the runs, and the code changed before the third and the last.

| Run | Normal | Exposure | Last minute | An old day | Retention's check | Prune | Repair |
|---|--:|--:|--:|--:|--:|--:|--:|
| 570/s | 2.6, 2.4 | 4.8 | 5.5 | 6.8 | 4.8 | | |
| 3,000/s | 4.5, 3.9 | 6.8 | 6.0 | 6.4 | 5.5 | 5.1 | |
| 570/s, the command on four threads | 3.1 | 4.7 | 4.5 | 4.7 | 4.9 | | |
| The same, two owners scanning at once | 2.8 | 4.0 | 3.9 | 5.3 | 4.9 | | |
| Two owners at once, all threads | 2.9 | 4.8 | 4.0 | 5.7 | 4.5 | 4.4 | 6.2 |
| 570/s, the command on CPUs of its own | 2.4, 2.8 | 5.1 | 5.5 | 5.9 | 6.0 | 5.1 | 4.9 |

Every operation adds about 1 to 4 ms, whatever its work. That is 1.1 to 1.5 times normal at the peak, and 1.4 to 2.6 at the mean. **The cause was not found.**

| Guess | Evidence |
|---|---|
| The command's own threads | Neither four threads nor CPUs of its own helped reliably. |
| All owners are busy at once | Two at once did not help, and `acceptances` fell from 3,900 to 2,000 lines a second. `bench/rejected/scan-minority.patch`. |
| Work on the event loop | A node's profile during the check had none among its 40 largest entries. The handler took 3% of a CPU. |
| The disk's queue | Stores on a tmpfs gave 1.6 and 1.4 times normal. |
| Garbage collection | A cycle takes 6 to 20 ms, about once per check. A run without it fell on a busy host, and showed nothing. |
| The shared virtual machine | The same commands against a second, idle mesh raised this one's p99 from 3.5 to 6.3 and 7.3 ms. But the host withheld 33 s in that run. |
| A step of the check lists 4,096 epochs in 4 ms, without a pause | It now pauses after each 256. That was not measured. |

The next measurement should give each node a machine. The vote after a damaged record took 3.3 s before two changes, and 0.5 s after both: a corrupt store reopens at once,
and a salvage that lost only named decision records keeps the registry's snapshot.

## One store

`go test ./internal/storage -run '^$' -bench LargeStore -benchtime 1x -v`. Records have nine signatures. 1% of them are rewritten soon, 4,000 a day replace one of an earlier day, and one in 10,000 is never pruned.
The first two stores have segments of 512 MiB and partitions of 16 GiB. *Ninety days* has the files and the rows of 4.4 billion decisions, at a 1,024th of their size.

| | Ten million, quiet disk | Fifty million, tmpfs | Ninety days, busy disk |
|---|--:|--:|--:|
| Size, GB; segments; runs | 6.9; 14; 4 | 34.4; 63; 9 | 3.3; 5,651; 178 |
| Open with the files evicted, s | 0.06 | 0.04 | 0.46 |
| Heap, MiB; descriptors | 5; 34 | 6; 90 | 98; 1,042 |
| An old key: reads; µs | 2.0; 166 | 2.0; 10 | 2.0; 220 |
| A new key: reads | 0 | 0 | 0 |
| Below an enormous round, a new and an old key: reads | 1.0; 2.5 | 1.0; 3.3 | 0; 2.0 |
| Salvage of a segment's sector, s; MB read | 0.68; 718 | 0.71; 975 | 0.75; 128 |
| Salvage of a partition's run, s; MB read | 4.8; 5,791 | 8.2; 17,611 | 0.86; 141 |
| Six daily prunes: MB freed; written | 541 to 1,081; 0.2 to 0.3 | 3,246 to 3,780; 1.0 to 1.2 | 34 to 41; 2.1 to 3.3 |
| p99 of commits alone, ms | 2.5 | 1.3, 2.7 | 3.4 |
| Beside cold lookups; a scrub | 2.5; 2.5 | 1.7; 2.4 | 4.4; 4.1 |
| Beside a partition's merge, unpaced; prunes | 3.6; 8.9 | 2.0; 3.6 | 6.3; 3.7 |

With real sizes a prune writes 0.03% of what it frees. The 6 to 9% of *Ninety days* are probably a dozen manifests of 193 KB, which do not shrink with the files.
The deletion of a segment delays that store's commits. The owners of a group delete at different times.

With random rounds in 100 epochs that never end, and the files of ninety days, a new key cost 176 reads and 207 µs before the group filters, and 24 reads and 26 µs with them.

### Re-checks defeated the index

The first run with rewritten records needed 5.3 reads for an old key at fifty million. A rewritten record gives its epoch a row in a later run, and each lookup of that epoch then searched that run.
At 90 days, that would have been up to 120 reads, and 20 million rows. Earlier benchmarks had only refused old keys, which rewrites nothing.

| Change | Result |
|---|---|
| A Bloom filter of 64 bits for all rounds of a row | Still 5.5 reads in a test. An epoch's last run has both its new rounds and a rewritten one, which also spoils the guess of a rank. |
| **A filter for only the outliers, the few lowest rounds that lie apart** | Under 2.05 in that test, for 24 bytes per row |
| **The time of a re-check is rounded up to the hour, day or week, by the record's age** | An epoch gets at most one such row a day, and after a week one a week. It is kept up to a week longer. |

The benchmark's rewrites changed with the last, so its 2.0 reads come from both.

## Upgrades

`test/reproductions/storage/upgrade_on_full_volumes.py` upgrades 40,000 decisions of each release, with two of five volumes full and 20 rounds of kills.
The first verdict took 1.2 s for e26886b, and 2.3 s for a884166 and bbf142f, with `resume`. Every index was converted, no disk was stale, and no acceptance was missing.

## Extrapolation to 4.4 billion decisions

Nothing was measured above 50 million decisions. The estimates assume 90 days of 2,000 daily epochs with consecutive rounds.

| | Estimate | Assumption |
|---|---|---|
| Disk | 3.0 to 3.3 TB | 690 to 750 [bytes per decision](decision-size.md) |
| Start | 1 s | The files and rows of *Ninety days*, 9 MB more of footers, and cached inodes |
| Index memory | 110 MiB | Those rows, and 24 bytes per 8,192 keys. If every epoch is re-checked all the time, 170 MiB more. |
| An old key | Two reads | At most a few rewritten records per epoch and partition |
| A day's prune | 34 GB freed, 15 MB written | The share of *Fifty million*, and the manifests of *Ninety days* |
| Retention's check; exposure | As above, and one read per selected record | They follow the epochs and the selection. |
| A damaged sector | 1.5 s | The start of *Ninety days*, and the reads of *Fifty million* at 1 GB/s |
| A damaged run | 15 s | 16 GiB, at the measured 1.2 GB/s |
| An export of one day | 2.3 hours per group, and 16 for 100 groups | 6,000 prechecked lines a second per group without IFMA, and 16 groups at once. Only one group was measured. |
| Conversion | 3 to 17 hours | The six nodes converted 340 MB/s together, and 57 MB/s each, on four CPUs. |
