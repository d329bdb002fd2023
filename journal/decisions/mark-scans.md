# Scans for marks that follow their selection

## Problem

`ScanMarks` read every owner's whole log for an exposure, an export, and retention's check. [Large stores, measured](large-store-measurements.md) has the figures before and after.

## Selected scans

A scan skips a run that has no selected epoch, or none with a late enough mark. It reads the run's log if it selects over a 16th of the entries, and otherwise those entries.

| Order within a run | Result |
|---|---|
| By position, as in b5f7457 | Each page reads and sorts all selected entries again. With partitions eight times as large, that is up to 1.2 million entries for each of 150 pages. Calculated, not built. |
| **By rank, with the run's salt in the cursor** | Each entry is read once. If a merge replaces the run, the scan repeats it, and the caller joins the repetitions anyway. |

A scan reads a run to its end, even beyond its own, because a later entry may have replaced an earlier version.
`ReadRecords` announces 32 reads at a time with `FADV_WILLNEED`. In b5f7457 that took a cold exposure from 1.56 to 0.66 s.

## Retention

The index has each epoch's earliest mark, latest mark and latest use, so the check reads no record. The log after the checkpoint is summarized once, in memory.

| Case | Rule |
|---|---|
| A mark becomes void | The bounds have counted it, and an epoch with only void marks would supersede earlier ones. A record with a void mark makes its epoch's times unknown, and the scan reads that epoch's records. |
| The set of those epochs changes between two pages | An epoch could be skipped both as unknown and as known. So the page token has their IDs. |
| A scan by index skips a superseded version | Its successor may have the earlier time of another owner's clock, and one owner must not cause a prune. The latest use therefore always includes the index's. It also includes a void mark's time, which can only delay a prune. |
| The store is being converted | The scan reads the records, to its end, even if the conversion ends meanwhile. |

## `acceptances`

It shares the export's join and the exposure's reasons for an incomplete list. At first it exited 4 once any selected epoch was pruned, so it never succeeded after the first retention run.

| Source of a bound for the pruned releases' times | Result |
|---|---|
| The time of the prune | After a daily prune, `--since` yesterday still precedes it. |
| The first mark of the successor epoch | Wrong for a manual prune of an epoch in use. |
| A field in the signed update, as in b5f7457 | It changes the formats of the log, the snapshot and the admin journal, and manual and earlier prunes have none. Not built. |
| **Each store keeps the latest time that it has pruned** | Chosen. Whole epochs take it from the index. For a prefix of rounds, the store reads the last pruned record, and then only those that the timeline cannot exclude. |

A store that may lack records (empty, salvaged, stale, or upgraded after a prune) takes the current time. The command uses the lowest time that a majority stays within, because any majority has a mark of each acceptance.
The time comes with the last page of the scan itself: a separate request could reach another majority, which has not pruned yet.

It is one time per store, so a prune in another committee counts too. A retired group cannot answer, so its pruned releases are not dated. A restore is dated by its ID, with an hour of tolerance.

`--since` did use the index, but only to skip whole runs, of up to 16 GiB, and the command alone applied `--until`. So a day 60 days ago read and transferred 60 days.
The owners now apply both. Each run has a timeline of 256 spans, and a re-check's time, which may be in the future, no longer selects its record.

The command wrote all six owners' copies of a mark to temporary files, which was a quarter of its CPU time. It now joins 32,768 marks in memory first.
