# A resolved update still blocked the copy that had it

**Found by** a tester, a model, with `restore/resolved_update_blocks_other_copy.py`.

**Symptom.** The operator resolved a lost update in one copy of `admin/`. The copy with that update in its journal still registered no epoch.

**Cause.** It looked only for its own `.resolved` file, and not at the log's resolved updates.

**Fix.** Either lifts the block.

**Test.** `TestUpdateThatAnotherCopyResolvedBlocksNoRegistration`.
