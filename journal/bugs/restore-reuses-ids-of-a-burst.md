# A restore reused the IDs of a burst of erased epochs

**Found by** the model that wrote [the skip](skipped-epoch-ids-repeat.md), with a unit test.

**Symptom.** An erased history had registered more epochs than seconds passed until the next restore. A new epoch could get the ID of their salvaged records, and three such stores were set aside.

**Cause.** The skip was only an estimate from the clock, although the disks with those records take part in the restore.

**Fix.** A node's status has the lowest ID above its orphans, and the seal skips to the highest of those. The estimate stays for disks that start later.

**Cost.** One status field. A false report can use up the IDs that restores may skip, which leaves 2^30 for epochs.

**Tests.** `TestRestoreSkipsTheIDsOfABurstOfErasedEpochs`, `TestOrphansAtAMajoritySetNoStoreAsideAfterARestore`.
