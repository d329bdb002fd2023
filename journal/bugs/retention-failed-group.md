# One group's outage stopped all retention

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** `registry prune` pruned nothing, although the group without a majority had no expired epoch.

**Cause.** The first read of the ages failed as a whole.

**Fix.** The command skips that group's committees, prunes the others, names the failure and exits 2.

**Cost.** None.

**Tests.** `TestPruneSkipsOnlyTheCommitteesOfAFailedGroup`, `retention_needs_unaffected_group.py`.
