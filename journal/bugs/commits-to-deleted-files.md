# Nodes acknowledged writes to deleted files

**Found** by two models, which tested storage and the documented limits. After `data/` was deleted, releases were accepted for 1.5 s and were on no disk.
A truncated segment went unnoticed for 15 s.

**Cause.** Only a monitor checked the files, every 2 s, and it compared sizes with the manifest's older end.

**Fix.** After each sync, and before it reports the commit, the writer checks that the journal and the active segment are still at their paths and long enough.
That costs up to six `stat` calls per commit.

**Test.** `TestCommitToAChangedFileIsNotReportedDurable`, `leads/deleted_data_acknowledges_acceptance.py` and `storage/truncated_segment_unnoticed.py`.
