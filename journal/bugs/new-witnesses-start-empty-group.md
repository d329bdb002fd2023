# A group started as a new mesh on three newly installed witnesses

**Found** by a model, as a case of `TestSecondRestoreWithEmptyMachines` that failed and was left out. `restore/new_witnesses_start_empty_group.py` shows it on real processes.

**Symptom.** Eight of ten machines were installed again, and two witnesses kept their disks. Group 0 became ready without its registry and its acceptances, and asked for no restore.
An epoch that was registered again could have accepted a second digest.

**Cause.** A cold start waits for three witnesses that are not known stale. A newly installed witness has no anchor and no report of itself, so it counted as one.

**Fix.** A witness whose disk was never active answers as one that may lack reports. The group then needs three other witnesses, or all five. The message's format is unchanged.

**Cost.** At the first start of a mesh, a group waits for all five nodes of the next one. That group needs them for its own start anyway.

**Limit.** If all five witnesses are new too, only the previous group's late reports can stop the group.

**Tests.** `TestNewlyInstalledWitnessesStartNoGroup`, and the case in `TestSecondRestoreWithEmptyMachines`.
