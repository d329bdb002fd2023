# A booted backup's marker overrode an intact anchor

**Found by** a tester, a model, with `storage/booted_marker_overrides_intact_anchor.py`. A backup without `anchor.bin` but with its marker was booted twice and unpacked over the real directories. A key got a second digest.

**Cause.** `loadMarkers` took an anchor below the highest marker for an overwritten one. It deleted the real marker, and the real anchor's value was never compared with the disk.

**Fix.** No value is dropped before the disk covers it. The anchor's value gets a marker of its own if a later incarnation's marker displaces it, and all markers stay until the node raises the anchor.
The same mistake had two more instances: a booted backup's anchor that overwrote a running node's file displaced the real marker, and a start without `anchor.bin` deleted the markers.

**Cost.** An old anchor that is put back makes an intact disk known stale if it is from before [the disk's list of stops](drilled-backup-passes-anchor.md). Deleting `anchor.bin` alone no longer resets the anchor.

**Tests.** `TestAnchorOutlivesABootedBackupsMarker`, `TestValueOutlivesABootedBackupsAnchorInAnOpenFile` and `TestMarkerOutlivesAnUnreadableOrDamagedAnchor` failed before the fix.
`TestOlderCopyOfTheDirectoryDoesNotLowerTheAnchor` required both deletions, and now requires one marker after the next write. Tests that delete an anchor to imitate a lost machine now delete its markers too.
