# A restore from before a retirement always failed

**Found by** a model that reviewed the second release.

**Symptom.** `restore` could not drain the retired groups. It also failed if a node set its store aside meanwhile.

**Cause.** The group count came from a journal field that nothing assigned. An order named the boot IDs of one survey.

**Fix.** The address book gives the count. The command polls the logs and signs an order for each new boot.

**Cost.** None.

**Tests.** `TestRestoreFromABackupWhoseOnlyUndrainedGroupIsRetired`, `TestRestoreContinuesAfterOwnersRestartWithEmptyStores`.
