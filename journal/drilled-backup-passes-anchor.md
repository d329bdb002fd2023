# A backup passes the anchors after a restore drill (open)

**Found** by a testing model. A backup is booted twice, rolled back and restored in isolation. It later replaces every `data/`, and a key gets a second digest.

**Cause.** The recovery of a stale disk covers every incarnation below the drill's anchor, and so the real mesh's too.

**Attempt.** `saveStops` added only the incarnations of the anchor, the markers and the reports to the [list of stops](booted-backup-passes-anchor.md), and left its base. The script then passed,
but 2 of the 50 schedules of `TestRestoresWithDamageAndStrayCopies` asked for another restore, so the change was undone. Those schedules can put old anchors back, and require progress without a restore.
The drill and the real mesh number their incarnations alike, so an old anchor of a repaired incarnation looks like the real mesh's.

**Left to try.** A random ID per incarnation in the anchor, with the anchor's earlier IDs copied to the list at a repair. That changes both formats.

**Test.** `open/drilled_backup_passes_anchor.py`, expected to fail.
