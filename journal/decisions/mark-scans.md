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

It shares the export's join and the exposure's reasons for an incomplete list. b5f7457 stored the time of the latest pruned mark in the registry, and so could call a recent period complete after a prune.
The registry has no such field now, so the command exits 4 once a selected epoch is entirely pruned, and 3 if one is partly pruned or restored, whatever the period.
