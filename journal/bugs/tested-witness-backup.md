# A witness's tested backup stops an intact group

**Found** by a model that tested the late reports. It is new with them; a884166 passes, but accepts a second digest without them, which is worse.

**Cause.** A node recognizes an isolated copy only by its own last incarnation. A witness that never became active in the test boot keeps the copy's reports, and later sends them as checked.

**Fix.** At the end of a known-stale node's recovery, it drops each report that came from its disk and whose incarnation no intact peer knows, as the tester proposed.
That can drop a true report which only this disk had. But a stale disk may as well be empty, and the safety argument counts it as such. Reports that arrived since the start stay,
and so do all if no peer is intact.

**Tests.** `TestBootedBackupOfOneWitnessNeedsNoRestore`, `recovery/tested_witness_backup_forces_restore.py`.
