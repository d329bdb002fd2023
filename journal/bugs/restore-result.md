# A restore reported too little and did too much

**Found by** the testers "restore", "leads", "topology", "reports", which are models (RESTORE-10).

**Symptom.** It omitted sealed committees, failed on a rerun, sealed a concurrent apply, activated a group that never ran, and stopped at one unreadable file.

**Cause.** It looked only at the highest epochs, kept no record of its run, replayed unsent updates into an intact log, raised the group count unchecked, and failed a page on any read error.

**Fix.** The result compares the registry before and after. The journal keeps the plan until a result is printed. Unconfirmed updates are replayed only with group 0, and an apply fails if a restore sealed its epoch. A group that would be activated must be ready. An unreadable file gives a warning.

**Cost.** Two small journal files per restore.

**Tests.** `TestRerunOfARestoreListsEveryCommitteeThatItSealed`, `TestRestoreActivatesNoGroupThatIsNotReady`, `TestRestoreCollectsEpochsAndProofsFromEveryRegistryOwner`.
