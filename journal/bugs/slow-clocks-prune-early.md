# Clocks that were behind made retention prune early

**Found by** a tester (a model), as the remainder of [an earlier fix](retention-copied-time.md). All clocks were ten minutes behind during a release, and were corrected. `--older-than 300s` pruned its epoch seconds later.

**Cause.** An age was the difference of two wall-clock times, so it included the correction.

**Fix.** An age counts only the time that an owner has seen pass. Each owner stores the forward jumps of its group's time, and moves earlier times past them when it summarizes an epoch.
A correction during a restart looks like downtime, so downtime is such a gap too. The lowest age in a group counts, so one owner's history suffices. Clocks that step ahead are covered by the same rule.

We first believed that no fix was possible, because nothing in the group has the right time. Retention needs only a lower bound of a duration, though, and no date.

| Other option, by argument | Why not |
|---|---|
| Never date a mark before an earlier one | After clocks that were ahead, every later mark would be in the future. |
| Also require the age by the administrator's journal | It dates only registrations, and each copy of `admin/` would restart all ages. |
| The owner's own clock instead of the group's time | One wrong clock would delay every prune. |

**Cost.** An owner writes its time once an hour, also when idle. A gap delays prunes by its length, and by at most the retention age: a week's downtime of one intact owner keeps that group's records a week longer.
A committee that goes idle may keep one more epoch, because its last use moves while its successor's last mark must not.

**What remains.** A step of under a minute, or under two hours across a restart, still adds to an age, as does a clock that runs fast. A new disk, or a store of an earlier release, knows no earlier gap,
so the history is lost once all owners are replaced. The times in `acceptances` and in exports stay those of the wrong clocks.

**Tests.** `storage/slow_clocks_prune_early.py`, `TestTimeThatAnOwnerHasNotSeenPassAddsToNoAge`, `TestMergedClockGapsKeepTheirSum`.

**Found afterwards by a second tester, and open.** An idle committee keeps every epoch that it used within the sum of the gaps, not one (`storage/paused_owner_keeps_idle_epochs.py`). A mark from clocks that were ahead can still hide the epoch that was used last (`storage/clocks_ahead_hide_last_used_epoch.py`).
