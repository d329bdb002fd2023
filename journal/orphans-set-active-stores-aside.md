# Orphans set the stores of active nodes aside (open)

**Found by** a tester, a model, by reading `checkOrphans`. `open/orphans_set_active_stores_aside.py` showed it in 3 of 3 runs.

**Symptom.** Three of five disks had lost the same registry entry, and the other disks and `admin/` were older. After the restore, a release was accepted in a
new epoch. The next registration set the three stores aside, and the group held and asked for a restore. With two such disks, both refill and the release stays
accepted. With the current `admin/`, whose journal replays the lost epochs, no store is set aside.

**Cause.** A store with [orphans](orphaned-records.md) serves until their epoch ID is assigned again. It cannot delete only those records: a prune is permanent for that ID.

**No fix yet.** These options were judged by reasoning, and none was implemented.

| Option | Verdict |
|---|---|
| Keep an active node's store | Another committee's statements and marks enter the new epoch. |
| Stop the node instead | The group is just as unavailable. |
| Set the store aside at a restore's entry | An ordinary salvage that lost an entry before an old restore would discard valid records. |
| Overwrite orphans with empty records | A later salvage that loses the overwrite brings them back unchecked. |
| Let a restore skip every ID of which an owner has orphans, as if it were compacted | The likely fix. It changes the registry's entry format and the status that `restore` reads. |
