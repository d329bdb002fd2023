# A prune through a high round needed no confirmation

**Found by** a tester (a model): `storage/high_round_prune_needs_no_confirmation.py`.

**How it showed.** A script sealed and pruned a committee's only epoch through round 10^15, without `--yes`.

**Cause.** Only a prune of all rounds counted as an outage. No limit can replace that, because the registry does not know a committee's rounds.

**Fix.** Every prune of rounds that were not sealed before the file needs a confirmation.

**Cost.** A script that seals and prunes the same rounds in one file needs `--yes`, or two files.

**Test.** `TestOutagesAreDisablingParentsAndPrunesOfHighestEpochs`.
