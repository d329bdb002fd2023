# Only node-0 kept the received updates

**Found by** the testers "restore", "topology", which are models (RESTORE-3).

**Symptom.** After node-0 was replaced, a restore reopened a lost epoch, which accepted a second digest.

**Cause.** Only the node that a command called saved the update.

**Fix.** Every owner of group 0 saves each logged update with its checkpoint, also during a refill. A restore turns those files into confirmations.

**Cost.** Each owner of group 0 keeps a second copy of all updates.

**Tests.** `TestRestoreCollectsEpochsAndProofsFromEveryRegistryOwner`.
