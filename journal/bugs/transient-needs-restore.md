# A plain restart briefly asked for a restore

**Found** by a model that reviewed the code. In 7 of 20 restarts of a group a node reported `needsRestore`, so `restore` could seal a healthy group.

**Cause.** That status was the default case of the description, and a report that overtook a peer's reply made the peer look stale. The simulator then found a third way (1 of 6,000 schedules):
replies from different times named three stale disks, although never more than two were stale at once.

**Fix.** The status needs a stale majority that a second round of replies has confirmed. An overtaken reply is asked for again.

**Cost.** One round trip before a real `needsRestore`.

**Tests.** `TestPlainRestartNeverAsksForARestore`. Every random schedule now checks the status after each event.
