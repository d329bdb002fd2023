# An old admin directory omitted added groups

**Found by** the testers "restore", "topology", which are models (RESTORE-2).

**Symptom.** `restore --all` skipped a group and exited 0, and a second digest was accepted. `status` and `ca activate` omitted it too. No node returned the newest address book.

**Cause.** Commands took the groups from the local book.

**Fix.** `surveyMesh` fetches the newest signed book. Reads use it in memory, so that they never persist a stolen key's book. Changes save it under one lock, and fail if half of the running nodes reject them. Nodes keep it outside `data/`.

**Cost.** Commands that change the topology, keys or certificates run one at a time.

**Tests.** `TestCommandsOfAnOldAdminDirectoryIncludeAddedGroups`, `TestNodeKeepsTheNewestAddressBookOutsideItsData`, `TestChangesWaitForTheAdminDirectoryLock`, `TestNodeThatRejectsTheCommandIsNotDown`.
