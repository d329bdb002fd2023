# A witness's tested backup stops an intact group (open)

**Found** by a model that tested the late reports. It is new with them; a884166 passes, but accepts a second digest without them, which is worse.

**Cause.** A node recognizes an isolated copy only by its own last incarnation. A witness that never became active in the test boot keeps the copy's reports, and later sends them as checked.

**Fix.** None yet. The tester's patch dropped, at the end of a stale node's recovery, each report whose incarnation no peer has. Its script then passed 3 of 3 runs.
It was not taken, because it can drop a true report that only one witness had, and it had no independent test.

**Test.** `open/tested_witness_backup_forces_restore.py`, which is expected to fail.
