# A deleted or lagging marker was not repaired

**Found** by a tester, a model, with `storage/deleted_marker_is_not_restored.py` and `storage/failed_marker_rename_is_not_retried.py`. Idle nodes lost their markers, or could not rename them for a moment. Their anchors were later overwritten or lost, `data/` was rolled back, and a key got a second digest.

**Cause.** A failed rename counted as done, and the periodic repair of the anchor never checked that the marker existed.

**Fix.** That repair, and the stop, repeat the rename and replace a missing marker. That costs one `lstat` per repair.

**Limit.** The marker still lags while its directory refuses the rename, which the node logs.

**Test.** `TestRepairRestoresTheMarker`.
