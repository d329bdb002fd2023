# Retention sealed and pruned on an outdated check

**Found by** testers (models) that reviewed the earlier fixes of retention.

**How it showed.** A release that was accepted after the last check, but before the seal reached its group, left a sealed epoch that was in use
(`storage/retention_seals_fresh_acceptance.py`). A successor that was sealed as a mistake in that window did the same. No check at all followed an export, which can take hours.

**Cause.** A seal is final, and nothing stopped acceptances or registry changes between a check and the update that relied on it.

**Fix.** The registry log has a *suspension*, under which owners hold. The command logs one, scans a majority of each group that has the entry, and then sends a seal or
prune that is valid only while that suspension lasts. Another change to one of its committees ends it, and the command checks again. It needs no barrier, because the scan is one.
A restore's replay keeps the condition, because the journal also has updates that were rejected.
At first the replay sent the seals that a prune implies in an update of their own, which ended the suspension and lost the prune (`restore/restore_reopens_epoch_of_retired_group.py`).

A lease in the owners' memory was rejected: a restart or a long partition would end it before the seal arrives.

**Cost.** One more registry entry and scan per 1,024 epochs, and two with an export. Expired epochs hold during the check, and until the next run if the command is killed in it.
Earlier releases cannot read such an entry. The snapshot format is 7.

**Tests.** `TestSealAppliesOnlyWhileItsSuspensionLasts`, `TestSuspendedEpochHoldsUntilTheSuspensionEnds`, `TestPruneNeverFollowsTheSealOfTheOnlySuccessor`,
`TestPruneEndsTheSuspensionOfAKilledRun`, `TestReplayPrunesOnlyUnderTheOriginalSuspension`.
