# A client held at a group that was added after a restore

**Found by** a tester of clients, which is a model, with `added_group_holds_after_restore.py` and `added_group_fails_mesh_audit.py` in `test/reproductions/clients/`.

**Effect.** After a rollback, `restore --all` and `topology add`, a gateway returned `REASON_ROLLBACK_DETECTED` at the new group, which had never been rolled back.

**Cause.** A regression of [the checks across groups](rollback-alarm-ignores-other-groups.md). A restore ends them for a group whose votes name it, and the new group's votes had restore ID 0.

**Fix.** When the log adds a group, it inherits the lowest restore ID of group 0 and the undrained groups, and its votes name that ID. Only votes use it.
Exempting every group once the client has seen some restore was rejected: after `restore --group`, the other groups are still rolled back.

**Cost.** The registry snapshot has format 8, so a node with an earlier snapshot replays its log once.

**Tests.** `TestAddedGroupInheritsOnlyARestoreOfAllGroupsInUse` and both scripts.
