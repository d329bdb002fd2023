# Large stores, measured

Each figure is one run, on four virtual AMD EPYC CPUs with AVX-512 IFMA, at the lowest priority. Other work kept the machine's load at 20 to 340, and its disk busy.
Withheld CPU time was not recorded. So the counts of reads and bytes are reliable, the times are rough, and the p99 ratios show little.

## A group of six

`bench/cmd/largestore --days 90`: 182,000 epochs, 333 new and 33 old keys a second, and every verdict checked. The six nodes, the command and the load share those four CPUs and one disk.
b529839 ran first, and this design then upgraded the same mesh. It ran at a lower load.

| Decisions | 1 million, b529839 | Now | 5 million, b529839 | Now |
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

The times no longer follow the decisions. They do follow the epochs: with 26,000, the check took 0.8 s and the damaged record 2.2 s. A salvage still replays the registry log.
No p99 met 1.5 times normal. That of `acceptances` was 12 to 66 ms in six later runs with 26,000 epochs. Temporary files were the wrong guess, because a tmpfs for them changed nothing. The cause is unknown.

The benchmark subtracts the load's write rate from a prune's bytes. That gave 1.5% of the freed bytes with 26,000 epochs, and negative shares in the runs above, whose baselines had other writes.
The first start of the filled stores took 35 and 223 s at b529839, because without cursors the owners compare their whole logs. This design does not change that, nor a refill.

## One store

`go test ./internal/storage -run '^$' -bench LargeStore -benchtime 1x -v`. *Fifty million* has records of a quarter of their size, so that a partition has its real 22 million entries.
*Ninety days* has the files and the rows of 4.4 billion decisions, at a 1,024th of their size.

| | Fifty million | Ninety days |
|---|--:|--:|
| Size, GB; segments; runs | 11.4; 186; 3 | 3.5; 6,147; 192 |
| Open with the files evicted, s | 0.13, 0.21 | 0.97 |
| Heap, MiB; descriptors | 2; 207 | 43; 1,042 |
| An old key, cold: reads | 2.0 | 2.0 |
| A new key: reads | 0 | 0 |
| One epoch's records, cold: records; reads | 2,500; 2,510 | 24; 27 |
| Salvage of a segment's sector, s; MB read | 0.91; 773 | 0.93; 68 |
| Salvage of a partition's run, s; MB read | 10.2, 11.7; 5,080 | 1.35; 84 |
| A day's prune: MB freed; written | 959; 0.05, then 970; 189 | 38; 3.2 |

The search of a run for lost entries took that salvage 3.0 s with one worker, and 0.91 s with eight.
The second prune rewrote a run, and so wrote 19%. With small records the index is 15% of the store, and its dead entries passed their bound of 8%. With real ones the whole index is 4%.
The 3.2 MB are probably manifests, of 207 KB each, which do not shrink with the files. A real day has 39 GB.

With random rounds in 2,000 epochs that never end, and the files of ninety days, a new key cost 164 reads and 667 µs before the group filters, and 39 µs with them.
It then cost 6.5 reads in runs, and one in each of about 13 filters, which that run did not count.

## Extrapolation to 4.4 billion decisions

Nothing was measured above 50 million decisions, or with segments of 512 MiB.

| | Estimate | Assumption |
|---|---|---|
| Start | 1 to 2 s | The files and rows of *Ninety days*, and cached inodes |
| Index memory | 52 MiB | Those rows, and 16 bytes per 8,192 keys |
| Retention's check; exposure | As above, and one read per selected record | They follow the epochs and the selection. |
| A damaged sector | 2 s more than a start | One run of 750 MB and two segments, at 1 GB/s |
| A damaged run | 40 s | 16 GiB, at the measured 0.45 GB/s |
| Conversion | 3 to 17 hours | The six nodes converted 340 MB/s together, and 57 MB/s each, on four CPUs. |
