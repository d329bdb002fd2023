# Reinstalled groups had two ways to the reserved first-start ID

**Found by** a tester, which is a model, on real processes, in its attack on the [first-start IDs](../decisions/first-start-ids.md). Each gave a second digest.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A group of an upgraded mesh booted from installation images with the earlier release, started as new, and was upgraded again. | Every disk of an earlier release got ID 0, to which the log binds upgraded groups. | Only a disk whose log has history of its group does. Any other gets a random ID of its own, so the group begins a new first start. | A group without an epoch needs all of its owners at the upgrade. An owner that lacked its group's first epoch refills. |
| Four machines of a reinstalled group returned to images from between a restore's order and its seals. | A disk that remembered an order took ID 0 from any peers, although that restore had long ended. | Only an order for the running process does that. | If an order has reached half of a group, which then restarts, it waits for the restore to be repeated. `status` asks for that. |

The wrong guess in both was that ID 0 needs no rule, because no first start of this release chooses it.

**Tests.** `rollbacks/earlier_release_image_starts_as_new.py`. The tester's script for the second case must stop a command within a short window, so only the simulator guards that.
There, `TestGroupThatAnEarlierReleaseHasStartedAgainHolds` and `TestImageWithARestoreOrderGivesAReinstalledGroupNoID` each detect a mutant that undoes its fix. `TestGroupAsksForARestoreThatHasReachedHalfOfIt` covers the status.

**A cost that a second tester found.** If half of a group was stopped from before its first epoch until the upgrade, those intact disks equal a reinstalled group's, and the group needs a restore (`rollbacks/upgrade_loses_group_that_missed_first_epoch.py`).
The fix stays, because the old bug gave a second digest. The upgrade's first step now avoids the case.
