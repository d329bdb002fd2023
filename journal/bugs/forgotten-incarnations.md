# Rolling restarts hid a rollback from late reports

**Found** by a model that tested late reports. A rolled-back group restarted one node at a time before its witnesses reached it, and then accepted a second digest (`recovery/late_report_after_rolling_restart`).

**Cause.** Only reports below the cold start's incarnation, or from the running one on, were examined. Recoveries from active peers left no record.

**Fix.** Owners store the last 32 incarnations of each peer that sent a fence, and recoveries join those lists. A report of an incarnation that its node does not know refutes that node's recorded disks.
A list on the node's own disk alone was rejected: three rollbacks of one node each would force a restore.

**Cost.** Up to 1.3 KB more in the history, and in a fence's or a peer's reply.

**Tests.** `TestLateReportsStopAGroupAfterRollingRestarts`, `TestRollbacksOfOneNodeAtATimeNeedNoRestore`.
