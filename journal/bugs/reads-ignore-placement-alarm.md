# A gateway's reads ignored the placement alarm

**Found by** a tester of the placement audit, which is a model.

**Symptom.** While `Verify` held because a rollback had moved an epoch, `GetRecord` reported the lost acceptance as an unused key, and health was `SERVING`.

**Cause.** A failed audit of a checkpoint recorded nothing that `IsRolledBack` reads.

**Fix.** If the votes contradict a remembered placement, the failure marks the client's groups as a lost quarantine does, until they report a later restore.

**Cost.** Reads and health also fail after a false alarm: at a group added after the restore, or if a node sent a false placement and the true owners lag. A restart of the gateway ends that, and so does [a passed audit](cached-placement-causes-false-alarm.md).

**Tests.** `TestAcceptanceAtAnotherGroupNeedsTheCheckpointOfTheEpoch`, `clients/reads_ignore_moved_epoch.py`.
