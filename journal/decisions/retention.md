# Retention

`registry prune --older-than AGE` needs the time at which an epoch was superseded, and the registry log has no times.

| Source of the time | Result |
|---|---|
| A timestamp in each signed update | Epochs of the first release have none. Equal updates would no longer have equal bytes, which repeated commands rely on. |
| Files in `admin/` that record when a command saw each log size | A year-old mesh would prune nothing for one more retention period. |
| The successor's first acceptance | An idle committee would never be pruned, and its groups could never be retired. |
| The modification time of the journal file | Chosen at first. The first release wrote these files too. A copy or a repair makes the time later, which only delays a prune. |

File times can also be too early, and epochs can be registered far ahead. We believed that a scan for marks within the retention period
made both harmless. It did not, so ages now come from the successor's first acceptance: see [retention-wrong-ages.md](../bugs/retention-wrong-ages.md).

## Export

The export follows the seal, because only then is the set of marks final. A majority's marks include every acceptance only if each scanned
owner already has the seal and has synced its earlier writes, so the request names a log size and the scan waits for a sync.

Each acceptance arrives from three to five owners. A busy group has 30 million keys a day, so joining them in one map, as `evidence exposure`
does, was not tried. The marks are partitioned into unlinked temporary files. The request names ranges of epoch IDs and the reply has member
bits, so the event loop builds nothing per epoch.

A run always writes a new file. After a kill between the export and the prune, the next run exports the same epochs again. Appending
to one file, or trusting an earlier file, would have needed a proof that the file is still whole.

## Cost

15 verifiers on one machine with a load average near 100 on 32 cores, 516,000 epochs of which 6,000 were not pruned, one run each:

| Run | Time | Peak RSS of the command |
|---|--:|--:|
| `--dry-run`, nothing old enough | 0.5 s | 72 MiB |
| 4,000 epochs pruned, 60,030 acceptances exported | 4.8 s | 140 MiB |
