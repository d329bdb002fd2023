# After a rollback, a client accepted at one group what it had seen quarantined at another

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/rollback_alarm_ignores_other_groups.py`.

**Effect.** A gateway showed seven signers as quarantined in a verdict of group 1. All machines were rolled back. It held on group 1, but accepted those signers at group 0.

**Cause.** The collector kept the registry checkpoint and the alarm per group, although all groups share the log.

**Fix.** It also remembers, for the whole mesh, what all deciding votes of a verdict report: the quarantined signers and the longest checkpoint.

- An acceptance that counts such a signer holds, at any group and without an earlier alarm. No group misses stored evidence, so lag cannot cause that.
- After any alarm, every group must have that checkpoint. Only the call holds, so a group that merely lags, or was not rolled back, goes on once it has the entry.
- A group with a later restore is exempt from both.

Two options were rejected. Holding everywhere after an alarm would outlast `restore --group` at a client that no longer calls that group, and let one false alarm stop all groups.
Requiring the checkpoint without an alarm cannot tell a rollback from lag, so it would make groups wait for one another.

**What remains.** Before an alarm, a group is checked only for quarantines and for its own facts. A quarantine that only some deciding votes report is not remembered, because one of them may lie.
A vote names only its own group's restore, so an old restore that the client sees for the first time looks like a later one.

**Cost.** One map lookup per signature once a quarantine is known, and at most 65,536 entries. During an alarm, one more round trip at groups with another checkpoint, and no coordination.

**Tests.** `TestNoGroupCountsASignerThatAMajorityReportedAsQuarantined`, `TestAlarmMakesOtherGroupsConfirmTheMeshCheckpoint`, `TestAlarmHoldsAtAnotherGroupThatLostARegistryEntry`.
