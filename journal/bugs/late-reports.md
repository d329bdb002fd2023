# Reports that arrived after a start were ignored

**Found** by a model that tested topology changes. Group 0 booted from machine images that did not know its present witnesses, and accepted a second digest long after it had met them
(`topology/first_group_rollback_before_add`, `first_group_rollback_with_slow_witnesses`, `rollback_with_retired_witnesses`).

**Cause.** Disks were compared with reports only during a recovery. The new incarnation's first report then replaced the only memory of the lost period.

**Fix.** Each cold start records where every recovering disk ended, and later recoveries copy that record. Every node keeps the last report of eight earlier incarnations, and an active node asks
each witness until it has answered. W refuted disks in one record stop the group until a restore. A record per node was rejected by reasoning: it misses a third stale disk after two
known ones have recovered, and counts three rollbacks at different times as one.

**Cost.** One more stored value of a few KB, and five queries per start.

**Tests.** `TestLateReportsStopAGroupThatHasStarted`, `TestLateReportCountsTogetherWithADiskThatWasKnownStale`, `TestLateReportOfAStaleMinorityNeedsNoRestore`, and two mutants.

## What stays open

- **The time until the first contact.** Images from before `topology add` are, byte for byte, a one-group mesh after a power loss, and that mesh must start. Images from before `topology activate`
  equal a mesh whose added group was never started. To wait for that group would let one unused `topology add` block every later cold start, and `topology retire` needs a running mesh.
- **Both neighboring groups down throughout the lost period.** One copy of each report now goes to the previous group, at up to four more messages a second per node
  (`TestPreviousGroupRemembersATimeWithoutWitnesses`). If that group is down too, the rolled-back machines and all others have a state that a plain power loss also gives. Only an acknowledgement from another group in each decision
  would differ, and then every group would stop whenever its witnesses do. An `anchorPath` outside the machine's snapshots closes both.
