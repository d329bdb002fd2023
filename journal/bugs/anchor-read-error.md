# One read error erased the anchor

**Found** by a tester, a model, who read the code. A unit test confirmed it.

**Symptom.** After one `EIO` at a start, the anchor was zero, so it could not reveal a rollback.

**Cause.** The node truncated the file at the first error. It also deleted the marker of an unreadable or damaged anchor, although that had the value.

**Fix.** It reads once more, and then zeroes the file. Only a deleted anchor discards its marker.

**Cost.** None.

**Tests.** `TestOneReadErrorKeepsTheAnchor`, `TestMarkerOutlivesAnUnreadableOrDamagedAnchor`.
