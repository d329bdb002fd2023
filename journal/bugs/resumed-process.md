# A process that was reverted to a memory snapshot kept voting

**Found** by a model that tested the documented limits. One reverted node and the two that had missed an acceptance accepted a second digest (`documented/memory_snapshot_second_digest`).

**Cause.** Without a generation counter, the node voted until another node returned a later report.

**Fix.** If either clock shows that the process has not run for 2 s, it recovers as after a restart, but in place. Its disk is not marked, so a pause never forces a restore. A goroutine of its own
reads the clocks, so a long pass of the event loop is no pause. A snapshot also repeats the random generator and a prepared Paxos ballot, so the recovery mixes in the time and drops the ballot.

**Cost.** A pause now costs what a restart does: with two nodes down, or one down and two paused, the group holds until all five run. Trusting connections that survived the pause was rejected
by reasoning. They also survive a revert if those peers were cut off in the lost period, and exactly those peers lack the record.

**Tests.** `TestPausedNodeVotesOnlyAfterARecovery`; in the simulator `TestProcessThatMayHaveBeenResumedDoesNotVote`, `TestPauseOfAWholeMeshNeedsNoRestore`, `TestResumedProposerDoesNotReuseItsBallot`.

## What stays open

A machine that is reverted with both clocks and its anchor, and has no hypervisor signal, is in the state that it had just after the snapshot. Two peers that missed the lost period are too.
The three cannot tell that from a partition that began at the snapshot, in which they must decide. Only a quorum of four would differ.
