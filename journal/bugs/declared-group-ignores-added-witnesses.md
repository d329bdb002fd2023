# A falsely declared group ignored its added witnesses

**Found** by a model that tested rollbacks. Group 0 returned, with its declared anchors, to a snapshot from before `topology add`. Its witnesses ran and had later reports, but it kept accepting, and gave a second digest. Release e26886b held.

**Cause.** A node beyond the address book [could refute only a statement](added-witnesses-are-not-heard.md), and only before that had arrived.

**Fix.** A trusted node asks such a witness too. If the report is ahead of its disk, it stores that it needs a statement, stops voting, and asks for a restore.

- It does not recover from its peers, which the witness may not have reached yet. Otherwise the owners would make one another trusted again, one at a time.
- It ignores a report that arrived at the witness while its own incarnation ran, because only a rehearsal's copy can have sent that. So a rehearsal that reaches a running mesh still stops nothing.
- The disk does not become stale, so `resume` can end a false alarm.

**Cost.** A rehearsal's activated group stops a real group that starts after the rehearsal's last report and can be reached by it. That is [the same as a rollback](rehearsed-group-holds-mesh.md) to every node. A witness's reply has one more field.

**What remains.** The group decides until the witnesses' gossip has reached enough owners. It knows of no witness to wait for.

**Test.** `rollbacks/loss5_added_witnesses_are_ignored.py`, `TestReportOfAnUnlistedWitnessRefutesADeclaration` and `TestReportOfAnUnlistedWitnessStopsNoNodeThatKeptRunning`.
