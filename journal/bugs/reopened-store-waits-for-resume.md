# A full disk made a group wait for `resume`

**Found by** an intermittent failure of `storage/full_node_volume_blocks_prune.py`. It fails whenever a checkpoint meets the full volumes before the prune does.

**Cause.** After a failed write, the event loop reopens the store and builds a new verifier, "as after a crash". That discarded the one fact which vouches for an
undeclared anchor in a running node: this process has been active on this disk, without a pause since. The operator was then asked about a rollback that nothing suggested.

| Option | Outcome |
|---|---|
| Keep the store open, and retry the checkpoint | Rejected. It covers one of several writes that can fail, and no I/O error. |
| Pass a Boolean to the next verifier | Rejected. A failed disk is exactly when an operator mounts a snapshot of the volume, and the manual says that no restart is needed. |
| Pass the durable end | A snapshot that was booted elsewhere can be as long. `TestMemoryAnchorRejectsASnapshotOfTheVolume` loses a mark with this variant. |
| Pass the durable end, the disk's incarnations and the disruption marker | Chosen: `recovery.MemoryAnchor`. Incarnations have 32 random bits, so another process's differs. |

The marker had to become monotonic across stores, because each store's commit counter began at zero signals.

**Tests.** `memoryanchor_test.go` in the simulator, five mutants, `TestReopeningAfterAFullDiskKeepsTheTrustInAnUndeclaredAnchor`, and `storage/checkpoint_on_full_volumes.py`.
Random schedules now pass the anchor after every failure that the event loop would handle by reopening.
