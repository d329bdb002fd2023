# `registry apply` pruned the only open epoch without `--yes`

**Found by** a tester (a model) that reviewed the fixes of retention.

**How it showed.** With a sealed, mistyped epoch 999, a file sealed and pruned the live epoch unasked.

**Cause.** Any higher number counted as a successor. The registry cannot tell whether one is a mistake, or registered ahead.

**Fix.** A prune of all of an epoch needs confirmation unless the epoch was sealed before the file and has a successor.
A prune with a `throughRound` is still not counted, however high, because the registry does not know a committee's rounds.

**Cost.** A script that seals and prunes a whole epoch in one file needs `--yes`.

**Tests.** `TestOutagesAreDisablingParentsAndPrunesOfHighestEpochs`, `unconfirmed_prune_of_live_epoch.py`.
