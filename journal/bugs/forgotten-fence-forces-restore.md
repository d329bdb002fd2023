# An owner forgot a fence, and its group asked for a restore

**Found** by the simulator: seeds 2081534, 2385132 and 2434530 at 8540b81, each in a group of three. It was not tried on real processes.

**Symptom.** After several restarts with at most one stale disk, the group held until a restore.

**Cause.** A node whose last incarnation no peer lists takes its disk for an isolated copy's, and later takes its own reports for those of a lost period. A peer could lose an incarnation in two ways:

- It had the vector's element from another peer's reply, so the fence itself caused no write. The list was saved up to 250 ms after the reply, and a crash came first (2385132).
- It replaced its own disk's history at the end of a recovery, with replies that were older than a fence that it had answered since (the other two).

**Fix.** A fence's reply waits for the list, and a replaced history keeps the fences that the process has answered.

**Cost.** At most one more small write per fence.

**Tests.** `TestFenceThatAPeerHasRelayedIsDurableInTheHistory`, `TestReplacedHistoryKeepsTheFencesOfTheRecovery`.
