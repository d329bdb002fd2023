# A marker that could not be renamed forced a restore

**Found** by a tester (a model), with `storage/frozen_marker_forces_restore.py`. The anchors' directory became read-only, and 257 starts later every intact disk was known stale.

**Cause.** The marker kept its name, and its incarnation left the list of 256 stops.

**Fix.** An activation appends each marker to the list again, unless the list's newer half covers it. The disk has passed or been refilled from every marker by then.

**Cost.** Such a marker takes up to two of the 256 entries.

**Test.** `TestMarkerThatIsNeverRenamedNeedsNoRestore` failed before the fix. It prunes the log, which would otherwise show the stop.
