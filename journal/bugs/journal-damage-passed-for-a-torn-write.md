# Damage at the end of a journal passed for a torn write

**Found** by a model that tested rollbacks. Four owners accepted a digest and were killed. On two of them it zeroed the 8 KiB of that commit, and those two then
accepted a second digest with the two owners that had missed the first. A truncation to the journal's size before its last extension had the same effect.

**Cause.** A torn write was allowed to leave any bytes, so a last frame without a valid copy counted as never acknowledged. Only the frames in an extension recorded the larger size.

**Fix.** Every 512 bytes of the journal have a checksum, and a size record precedes the frames. See [the decision](../decisions/journal-units.md), which also has the costs.

**Test.** `rollbacks/loss7_damaged_last_frame.py`, `rollbacks/loss7_truncated_journal_extension.py`, `TestDamagedJournal` and `journal_damage_test.go`.
For the conversion: `TestConvertedJournalStaysTrustedAfterAnyCrash`, `TestCommitsThatOnlyReleasedJournalsHaveAreKept` and `storage/upgrade_converts_journal.py`.
