# A resumed prune hid a rollback

**Found** by a model that tested storage. Three nodes were rolled back to snapshots from during a prune, and accepted a second digest despite their anchors.

**Cause.** `Open` resumed the prune at once. Relocated records raised the log's end above the anchor's position before the replica compared the two.

**Fix.** Only a call of `Prune` resumes it. The first call comes after the replica has written its state, and a pass first makes all earlier writes durable. So a kill
at any moment leaves either the old end or the recorded result of the comparison.

**Test.** `TestInterruptedPruneResumesOnlyOnRequest`, and `storage/resumed_prune_hides_rollback.py`.
