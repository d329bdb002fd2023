# A mark from a wrong clock made retention early or late

**Found by** a tester (a model): `storage/retention_trusts_copied_time.py` and `storage/retention_waits_for_future_time.py`.

**How it showed.** A release reached only an owner whose clock was wrong. An epoch that was superseded seconds ago was pruned, or an expired one was kept.

**Cause.** Peers copy a mark with its writer's time, so taking the lowest age among the owners compared one clock with itself.

**Fix.** An owner dates marks by its group's clocks. The median raises a time that is a second behind, and only all peers together lower one that is
a minute ahead, because an early time is the harmful one. A fence's reply has the sender's clock, so every active owner has samples.

The first version also measured ages by that time. A tester, a model, then had an epoch pruned seconds after its use by stepping three clocks ahead. An age now counts from the earlier of the two times.

Stamping a copy with the copier's time was rejected: each refill would restart the age of every epoch.

**What remains.** Marks of earlier releases keep their times. If most of a group's clocks are behind and no other owner endorses the release, nothing in the group has the right time: see [the later fix](slow-clocks-prune-early.md).

**Cost.** One field in a peer message.

**Tests.** `TestMarkOfAnOwnerWithAWrongClockHasTheGroupsTime`, `TestOneWrongClockChangesNoRecheckTime`, `TestPeersClocksRaiseNoAge`, `storage/majority_clock_prunes_early.py`.
