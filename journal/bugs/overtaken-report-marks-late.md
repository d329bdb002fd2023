# An overtaken report marked a disk only when its group needed it

**Found by** the simulator: `TestSchedulesWithSlowCopies`, seed 231240615 with groups of five, at 472aaf7d.

**Symptom.** Two copies of a node ran during a first start, and the report of the superseded one arrived after its successor's. The peers kept it, but return only their
highest report. Eight seconds later a site was down and one peer recovered from a pause. It then showed the report to the successor, which became stale, so the group held.

**Fix.** A peer passes on at once a report of an earlier incarnation than one that it knows. The disk is marked as before, but while the group can still spare it.
Ignoring such a report was rejected, because after a false declaration it is the only sign of the rollback. If the forwarded copy is lost, the mark still comes late.

**Test.** `TestReportThatALaterIncarnationHasOvertakenMarksItsDiskAtOnce`.
