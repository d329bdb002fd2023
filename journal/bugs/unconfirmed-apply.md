# A script could stop every committee without a confirmation

**Found by** a tester (a model): `unconfirmed_irreversible_apply.sh`.

**How it showed.** Without a terminal, `registry apply` took committees below their thresholds, or pruned a live epoch, and exited 0.

**Cause.** The command asked only on a terminal, and never about a prune.

**Fix.** It prints all seals and prunes first, and needs `--yes` or an answer for those two outages. `registry prune` prints its scope first, and asks on a terminal.

**Cost.** Scripts that mean to stop a committee need `--yes`.

**Tests.** `TestOutagesAreDisablingParentsAndPrunesOfHighestEpochs` and `test/release/apply_test.go`.
