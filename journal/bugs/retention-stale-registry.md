# Retention sealed by an outdated registry

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** An epoch's successor was sealed as a mistake while `registry prune` waited at its question. The command then pruned the committee's only open epoch.

**Cause.** The checks around the seal had a rule of their own, which looked only for new marks in the selected epochs.

**Fix.** They now also read the registry and the earlier epochs' marks, repeat the whole classification, and can only narrow the selection.
An epoch that was registered during the run counts as in use. A change between the last check and the seal still leaves the epoch sealed, with its records.

**Cost.** Two more reads of the registry log per run.

**Tests.** `TestChangesDuringARunNarrowItsSelection`, `TestPruneKeepsEpochsThatWereUsedWithinTheAge`, `retention_uses_stale_registry.py`.
