# A salvage kept pruned ranges of another log

**Found** by two models, which tested storage and other testers' leads. With another mesh's `MANIFEST`, or after a restore that lost a pruned epoch, a node reported
every key of a new epoch as absent, and several digests were accepted.

**Cause.** A range names an epoch by its ID, which only the registry log defines. A salvage can lose that log, but kept the ranges.

**Fix.** A salvage drops the ranges. The node prunes again what its recovered registry says, which costs one prune pass, as before.

**Test.** `TestSalvageForgetsPrunedRanges`, `storage/foreign_manifest_hides_records.py` and `leads/abandoned_prune_hides_new_records.py`.
