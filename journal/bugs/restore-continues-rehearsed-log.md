# A restore made a rehearsal's registry entries real

**Found by** the model that fixed [the same fault outside a restore](rehearsal-extends-real-log.md), in the simulator.

**Symptom.** Group 0 had a stale majority, and one disk was from a backup on which a rehearsal had run. Every node took that log, before any command, with its test signers and seals.

**Cause.** A stale majority must continue the longest log, and no node can tell the latest backup from a rehearsal's. Two more paths led to the same result, even after the operator had emptied the disk:
its node wrote the entries to `received-updates/`, and `status` copied them to the journal. A restore replays both. Entries behind a salvage's gap also counted as checked once a peer had filled the gap.

**Fix.** The decision moved to `restore`, which has memory outside `data/`. No node takes, archives or hands to the journal an unchecked entry.
A restore of group 0 signs an approval of the longest log if a checked log, a confirmation or the journal covers each of its updates, after it has collected `received-updates/`.
Otherwise it fails at once and names the nodes. Proofs need no trace, because they are valid in any log. A restore of other groups approves nothing: that would hide a rollback of group 0.

If the journal has no confirmation and every other disk is stale and empty, the log is the only history left, and is approved. Without that rule, the loss of the journal and of all archives needed a flag.

**Rejected.** Sending the order before the log, so that it admits the log. The order starts the recovery, and acceptors without the longest log could then choose a second entry for an index.

**Cost.** One admin method and two response fields. The log now spreads only when `restore` runs. If the journal is outdated and a majority of the archives is lost too, a real log on stale disks needs `--confirm-log`.
A newer stale disk that starts during an interrupted restore waits for the rerun.

**Limit.** A rehearsal's disk that nothing shows to be stale counts as checked. A rehearsal's journal counts as a trace. So did its `received-updates/`, until [the archives were compared](rehearsed-archive-becomes-real.md).

**Tests.** `TestRestoreContinuesNoRehearsalsLog`, `TestRestoreContinuesAConfirmedLog`, `TestStaleMajorityTakesNoEntryWithoutAnApproval`.
