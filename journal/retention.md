# Retention

`registry prune --older-than AGE` needs the time at which an epoch was superseded, and the registry log has no times.

| Source of the time | Result |
|---|---|
| A timestamp in each signed update | Epochs of the first release have none. Equal updates would no longer have equal bytes, which repeated commands rely on. |
| Files in `admin/` that record when a command saw each log size | A year-old mesh would prune nothing for one more retention period. |
| The successor's first acceptance | An idle committee would never be pruned, and its groups could never be retired. |
| The modification time of the journal file | Chosen at first. The first release wrote these files too. A copy or a repair makes the time later, which only delays a prune. |

File times can also be too early, for example after an archive tool sets them to 1970. We believed that a scan for marks within the retention
period made that harmless. It did not: an epoch with no acceptance yet has no mark, so it was sealed seconds after its registration. The scan's
cutoff came from the administrator's clock, and a mark has only its first time, so an epoch that services still re-checked looked idle.

## Ages from the records

An epoch now counts as superseded from the first acceptance in a later epoch, the option that was rejected above. Its cost is real but recoverable:
an idle committee keeps its epochs until it accepts something or an operator prunes them. No registration time, however exact, can tell an idle
committee's live epoch from a finished one when epochs are registered ahead.

The check needs two numbers per epoch and owner, the earliest and the latest time in its records, so a store with per-epoch summaries can answer
without reading records. The log-structured store reads the successors' records too, and scans once more after the seal, because an acceptance can
arrive between the check and the seal. Neither scan was timed.

Each owner's times are measured against its own clock, and the lowest age in a group counts. The command waits for all owners that answer, because
a bare majority may include only one endorser. One gap remains: a copied mark keeps its writer's time. If every owner copies a mark of the successor
from a node whose clock was far behind, the successor looks older than it is. The superseded epoch must still have been idle for the whole age.

| Where to record a re-check | Result |
|---|---|
| In the mark, at every re-check | Every re-check becomes a write and an fsync, and a client without signer keys can fill the disks. |
| In the mark, at most hourly | Ages below an hour are wrong, or no prune happens for an hour. |
| In a local value per epoch | Recovery does not copy it, so replacing disks loses it. |
| In the record, only in an epoch with a successor, at most once per epoch and second | Chosen. Re-checks in a committee's highest epoch never write, nor do those within a second of the acceptance. |

These options were compared by reasoning, not built. The time is encoded as a repeated mark without members, which the previous release joins
without effect, so neither the store's format nor the peer protocol needed a new version. It is part of the fingerprint, so recovery preserves it.

## Export

The export follows the seal, because only then is the set of marks final. A majority's marks include every acceptance only if each scanned
owner already has the seal and has synced its earlier writes, so the request names a log size and the scan waits for a sync.

Each acceptance arrives from three to five owners. A busy group has 30 million keys a day, so joining them in one map, as `evidence exposure`
does, was not tried. The marks go through unlinked temporary files; [export.md](export.md) has the later design. The request names ranges of epoch IDs and the reply has member
bits, so the event loop builds nothing per epoch.

A run always writes a new file. After a kill between the export and the prune, the next run exports the same epochs again. Appending
to one file, or trusting an earlier file, would have needed a proof that the file is still whole.

## Cost

With file times as the source: 15 verifiers on one machine with a load average near 100 on 32 cores, 516,000 epochs of which 6,000 were not pruned, one run each:

| Run | Time | Peak RSS of the command |
|---|--:|--:|
| `--dry-run`, nothing old enough | 0.5 s | 72 MiB |
| 4,000 epochs pruned, 60,030 acceptances exported | 4.8 s | 140 MiB |
