# Entries behind a filled gap returned at a restart during a restore

**Found by** the tester `t-core`, a model, with `restore/salvaged_entries_return_at_restart.py`.

**Symptom.** A node of group 0 restarted after its restore order, and reported a permanent split view. Every rerun of `restore` failed.

**Cause.** Peers had supplied the damaged entry, so the stored entries behind it linked to the log again. The node reported the shorter log to `restore`, and its next start replayed the longer one.

**Fix.** Before a node writes an entry, it erases a stored successor that would link to it. A start therefore replays only what the log had. A recovering node without a restore order then appends those successors at once,
because they may be the only copy, and the restore should continue the longest log.

**Cost.** One index lookup per entry.

**Tests.** `TestRestartDoesNotReplayEntriesBehindAGapThatARestoreHasFilled`, `TestEntriesBehindAGapThatPeersFillJoinTheLogBeforeARestore`, and a mutant.
