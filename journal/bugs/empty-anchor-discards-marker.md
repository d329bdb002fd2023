# An empty anchor discarded its marker

**Found** by a testing model, with `storage/empty_anchor_discards_marker.py`. With anchors truncated to 0 bytes and `data/` rolled back, a key got a second digest.

**Cause.** A start took an empty file for one that it had just created.

**Fix.** It checks whether the file exists before it opens it. An empty one counts as damaged.

**Test.** `TestMarkerOutlivesAnUnreadableOrDamagedAnchor`.
