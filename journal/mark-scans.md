# Scans for marks that follow their selection

`ScanMarks` read every owner's whole log for an exposure, and twice more for retention's two checks. At 90 days that extrapolated to
50 minutes for an exposure, and to half a day for the daily job.

All figures are from one machine with 32 cores and a load average of 30 to 60, with the stores in a tmpfs because other jobs shared the disk.
So they show CPU costs, and no cold reads. Each is one run unless it gives a range.

## Result

`bench/cmd/largestore`, five owners, 333 certificates a second. The exposure has 9,000 releases, and both commands repeat without a break.

| Decisions, epochs | Exposure before | After | p99 after | Check before | After | p99 after |
|---|--:|--:|--:|--:|--:|--:|
| 1 million, 24,000 | 1.9 s | 0.22 s | 2.1 times normal | 4.5 s | 0.23 s | 1.3 |
| 6 million, 8,000 | | 0.22 s | 1.2 | | 0.13 s | 1.2 |
| 10 million, 24,000 | 15.5 s | 0.25 s | 1.2 | 40.9 s | 0.24 s | 1.3 |
| 10 million, 180,000 | | 0.28 s | 1.0 | | 1.4 s | 1.0 |

The normal p99 itself varied from 3.7 to 5.1 ms. With one thread per node, three owners and the earlier page size, an exposure gave 1.2, 1.4 and 2.4 times normal.

`BenchmarkEpochAges` is the command's side of one check for 120 groups and 180,000 epochs: 43 million summaries in 28 to 37 s on four cores, which also
run the fake owners. The second check covers only the expired epochs. Asking all groups at once took 4.0 GB, and 24 at a time take 1.05 GB in the same time.

## What a scan must not miss

| Event during a scan | Rule |
|---|---|
| A selected record is replaced, and a run keeps only the new version | The scan's end is in the page token, and rises to each `MinEnd`. |
| A prune moves a record between the index query and the read | The end also rises to the relocation end, after the read. |
| The node restarts, or returns to a memory snapshot | The token has the boot ID and the incarnation. With another of either, the scan starts again. Before, it had only the boot ID, which a memory snapshot keeps. |
| The store is being converted | It has no times, so `summarize` reads the records and no epoch is skipped. The first page after the conversion lists the summaries from the start. |
| The node is refilling | It refuses every page. |

Removing the first, second or fourth rule fails a test. At first the fourth did not: the newest records of a converting store do have times, so the test must check the earliest one.
The end used to follow the log's end from page to page. A fixed end reads less, and lets the store reuse its snapshot.

A summary also has the times of replaced records and of a pruned prefix of the rounds. An earlier first use is then still a real acceptance,
and a later last use only delays a prune.

A request has at most 2,048 ranges of epochs. The command used to widen the last range to cover the rest, which made no difference while every scan read everything.
It now sends several requests.

## Pauses

`BenchmarkMarkScan` reports the share of a scan's time in slices above 1 ms, on one thread, in a store of 1,000 epochs with a million records.

| Step | 150 epochs selected: long slices, time per mark | All selected |
|---|--:|--:|
| Pauses between calls of the store, 16,384 records per call | 57 to 64%, 1.7 µs | 50%, 1.2 to 1.5 µs |
| Pauses inside `Scan` too | 16 to 17%, 1.5 to 2.6 µs | 19 to 20%, 1.0 to 1.3 µs |
| 8,192 records per call and page (chosen) | 10 to 13%, 2.5 to 2.8 µs | 16 to 22%, 1.0 to 1.4 µs |

The longest slice fell from 20 to 26 ms to 3 to 7 ms. A trace showed that most of the remaining long slices encode the response. Smaller pages shorten them, but each page
reads all selected entries of a run again. Pauses inside `Scan` did not change the p99 of the small exposure above, whose index queries are short.

## Overlapped reads

`ReadRecords` waited for the device once per separate range of the log. It now announces 32 reads at a time with `FADV_WILLNEED`, except those above 32 KiB, which keep the kernel's readahead.
Neither limit was tuned. A refill's fetches use the same function, and were not compared.

`bench/cmd/largestore` with 10 million decisions and 90 days, alternating, on a disk and six cores of a machine with a load average near 60. A cell has the median and the range.

| Exposure of 9,000 releases | Samples | Before | After |
|---|--:|--:|--:|
| All files evicted first, s | 6 | 1.56 (0.93 to 2.62) | 0.66 (0.47 to 0.80) |
| Warm, s | 6 | 0.45 (0.38 to 0.51) | 0.46 (0.39 to 0.50) |
| Repeated, with the segments evicted every 0.1 s, s | 12 | 1.20 (0.89 to 3.02) | 0.56 (0.45 to 0.75) |
| p99 of new keys during those, ms | 12 | 17.0 (6.2 to 29.8) | 18.0 (7.5 to 32.9) |

The p99 was higher in six pairs and lower in five. Without an exposure it ranged from 5 to 33 ms, so these runs would not show a small increase. 50 million decisions were not measured again.
