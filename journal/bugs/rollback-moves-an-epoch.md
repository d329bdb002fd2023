# One client accepted two digests for a key whose epoch a rollback had moved

**Found by** a tester of the clients, which is a model.

**Symptom.** Whole machines and `admin/` returned to images from before an epoch, unnoticed. The epoch was registered again on another group, and a running gateway accepted a second digest for its own key.

**Cause.** A client audits a group against its verdicts from that group. It followed the new placement, and the new group had lost none of those facts.

**Fix.** With an epoch's first acceptance, the client remembers the placement and the checkpoint. If another group accepts a key of that epoch, its deciding owners must confirm the checkpoint,
unless they all report a later restore. An epoch that can accept never moves, so only a rollback or a false placement causes that audit, and a false placement passes it.
Refusals are exempt, so a compacted epoch moves as before, and the old group is never asked. Auditing the old group at a reroute would have missed a placement that a background refresh replaces.

**Cost.** Two map lookups per acceptance, and up to 16,384 placements per client, after which the map starts empty again. A group that is added after the restore reports no restore, so the client also holds if the erased epoch moves there.

**Tests.** `TestAcceptanceAtAnotherGroupNeedsTheCheckpointOfTheEpoch`, `TestClientHoldsAtTheNewGroupOfAnEpochThatARollbackErased`, `clients/gateway_misses_rollback_of_moved_epoch.py`.
