# A prune deleted a segment whose live records were only in the journal

**Found** by `TestCopyOfRunningStoreOpens`, which failed once in a repeated run of the tests: the copy opened as an older state, but its index named a record in a deleted segment.

**Cause.** A prune deleted a segment once the relocated records were durable, which could mean in the journal. No manifest covers the journal's frames. So a backup with an
older journal than manifest, or a damaged last frame, lost records of any age without a salvage.

**Fix.** Relocated records are written to the segment first, and the manifest that drops the old segment has their end. That costs up to 4 KiB of padding per removed segment.

**Test.** `TestRelocatedRecordsSurviveTheJournal`.
