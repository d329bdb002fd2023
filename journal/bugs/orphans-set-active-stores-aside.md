# Orphans set the stores of active nodes aside

**Found by** a tester, a model, by reading `checkOrphans`. `restore/orphans_set_active_stores_aside.py` showed it in 3 of 3 runs.

**Symptom.** Three of five disks had lost the same registry entry, and the other disks and `admin/` were older. After the restore, a release was accepted in a
new epoch. The next registration set the three stores aside, and the group held and asked for a restore. With two such disks, both refill and the release stays
accepted. With the current `admin/`, whose journal replays the lost epochs, no store is set aside.

**Cause.** A store with [orphans](orphaned-records.md) serves until their epoch ID is assigned again. It cannot delete only those records: a prune is permanent for that ID.

**Fix.** A restore of group 0 skips epoch IDs in its last update: at least 2^20, and up to the seconds since 2025. The time puts the next ID above those that followed an
earlier restore which the rollback has erased too. Skipped IDs look compacted, but are not pruned, so the orphans stay on disk. `GetTopology` counts epochs and not IDs, so its offsets keep their meaning.
The journal's replay precedes the skip, and a replayed epoch still gets its ID and its records back.

These options were rejected by reasoning:

| Option | Verdict |
|---|---|
| Keep an active node's store | Another committee's statements and marks enter the new epoch. |
| Stop the node instead | The group is just as unavailable. |
| Set the store aside at a restore's entry | An ordinary salvage that lost an entry before an old restore would discard valid records. |
| Overwrite orphans with empty records | A later salvage that loses the overwrite brings them back unchecked. |
| Skip only the IDs of which an owner reports orphans | Three salvaged disks can also start one by one after the restore. |

**Limit.** The check of signatures remains for a replay that gives an orphan's ID to another epoch. That sets stores aside during the restore, before any new acceptance.

**Cost.** The entry has format version 2, at which earlier nodes and commands stop. Registry snapshots have format 6, so the first start replays the log. The IDs suffice for at least 1,000 restores.

**Tests.** `TestOrphansAtAMajoritySetNoStoreAsideAfterARestore`, `TestSkippedEpochIDsAreNeitherCountedNorPruned`, and half of the simulator's restores of a whole mesh.
