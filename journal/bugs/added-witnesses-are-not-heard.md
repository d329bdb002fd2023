# A false `resume` gave a second digest while the group's witnesses ran

**Found by** porting `late_report_after_rolling_restart.py`. A group returned to machines from before `topology add`. Its address book lacked its witnesses, so it could verify no link from them, and dropped their reports.
The previous release held for any node beyond its address book.

| Option | Result |
|---|---|
| Hold for any such node, as before | A dropped group that still runs stops the mesh (`dropped_group_stops_mesh.py`). |
| Count their reports like any other | A group that a rehearsal has added could mark every real disk stale, for good. |
| **Let a report that is ahead of the disk refute a statement** | Chosen. It affects only a node that already waits for an operator, is never stored, and grants nothing. |

An unvouched node answers the gossip of such a node with a query. If the answer is ahead of its disk, it rejects `resume`, and asks for a restore until it restarts.

**What remains.** A falsely declared group starts before any witness has reconnected. A statement that arrives before the witnesses' gossip is accepted too.

**Tests.** `TestReportOfAnUnlistedWitnessRefutesAStatement`, `TestUnlistedWitnessOfAnIntactGroupRefutesNoStatement`, `recovery/false_resume_before_added_witnesses.py`.
