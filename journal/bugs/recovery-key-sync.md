# An existing recovery key was enrolled without a sync

**Found** by a tester (a model) that read the code. A power loss soon after the enrollment could leave an empty file; no run has shown that.

**Cause.** Only a key that the command created was synced.

**Fix.** The command syncs an existing file and its directory before it enrolls the key.

**Cost.** Two syncs.

**Test.** `TestExistingRecoveryKeyIsSynced`.
