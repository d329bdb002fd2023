# A restored group asked for a restore again

**Found** by a model that tested late reports. After late reports and a restore, a node with an empty disk briefly reported `needsRestore` (`recovery/restored_cold_start_requests_restore`). No release had this bug.

**Cause.** Peers sent the refuted cold start before the node had the restore's ID.

**Fix.** A node sends no cold start that a restore has covered.

**Cost.** None.

**Tests.** `TestRestoredColdStartAsksForNoSecondRestore`.
