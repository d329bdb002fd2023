# A restore, refills and eight cold starts raised a false rollback alarm

**Found by** the simulator: seed 30334950 at db49195. It was not tried on real processes.

**Effect.** A client got a verdict after a restore, and none while each owner was refilled and the group made over eight cold starts. It then held with `ROLLBACK_DETECTED`.

**Cause.** An owner with eight cold starts [assumes a forgotten one](audit-forgets-cold-starts.md) before them, unless it knows one from before the last restore. Peers do not send those, so a refilled owner knew none, although it had every start since.

**Fix.** A refill of a restored group's owner stores an empty start from before the restore, if the history is not full and no later start has left it. A refill from full histories still assumes a forgotten start.

**Cost.** One small write per such refill. The format is unchanged.

**Test.** `TestClientsAuditPassesAfterARestoreRefillsAndColdStarts` failed before the fix.
