# A salvage was forgotten with the journal

**Found** by a model that tested storage. Three nodes in turn lost a record, salvaged, and then lost their journals. A second digest was accepted, although only one disk was stale at a time.

**Cause.** The replica's first state after a salvage clears its cursors, and the store then cleared its origin. That state was only in the journal. Without it
the earlier state applied again, whose cursors said that the lost record had been copied.

**Fix.** The commit that clears the origin writes the segment, and the same manifest records that end. Losing the state is then corruption, which sets the origin again.
It costs one segment write per salvage or empty disk.

**Test.** `TestPutsBeforeClearOriginSurviveTheJournal`, and `storage/salvage_forgotten_with_journal.py`.
