# A client holds at a group that was added after a restore (open)

**Found by** a tester of clients, which is a model, with `added_group_holds_after_restore.py` and `added_group_fails_mesh_audit.py` in `test/reproductions/open/`.

**Effect.** After a rollback, `restore --all` and `topology add`, a gateway returned `REASON_ROLLBACK_DETECTED` at the new group, which had never been rolled back.

**Cause.** A regression of [the checks across groups](rollback-alarm-ignores-other-groups.md). A restore ends them for a group whose votes name it, and the new group's votes had restore ID 0.

**Tried and undone.** In e4dd4d1 an added group inherited the mesh's restore ID, and its votes named it. The next tester, a model, upgraded a rolled-back mesh under a running gateway. The replay raised that
group's ID without a seal, the gateway took it for a restore and skipped its audit, and it accepted a second digest (`clients/upgrade_hides_rollback_of_added_group.py`).
Exempting every group once the client has seen some restore is unsafe too: after `restore --group`, the other groups are still rolled back.

**Rejected without building it.** A separate field for the inherited ID, which only the checks across groups read, would hide a rollback too. A client sees a quarantine at a drained group that an old restore omitted, so it
remembers ID 0. All machines roll back. A group that was added after that old restore then names a higher ID, and the client accepts the signer there. Today it holds. The field also needs a new kind of vote and a new snapshot format.

**Why the checks stay.** Without them, the client accepted signers that it had seen quarantined.
