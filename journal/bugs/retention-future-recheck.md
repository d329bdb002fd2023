# One wrong clock stopped a committee's retention

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** One node was 20 days ahead during one re-check. The epoch and all later ones then counted as in use, even after that node was replaced.

**Cause.** All owners keep the highest time of a re-check.

**Fix.** Gossip carries the sender's time. A node that is over a minute ahead of all its group's other owners, and has heard from two, uses the latest of their clocks.
Ignoring a future time in the command would be unsafe, because that time hides later re-checks. Refusing to copy it would leave the owners' fingerprints different.
A *mark* still has its owner's time, so one from a clock that was ahead delays retention by that much, as in the previous release.

**Cost.** One more field in gossip.

**Tests.** `TestOneWrongClockChangesNoRecheckTime`, `future_recheck_stops_retention.py`.
