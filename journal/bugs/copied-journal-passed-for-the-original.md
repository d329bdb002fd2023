# A copied journal passed for the original

**Found** by models that tested rollbacks and the code's assumptions. On ext4 without birth times, a restored copy of a mesh accepted a second digest.
So did `cp -a` of a backup over nodes that were killed within 12 s of a commit. Conversely, intact journals needed `resume` when `statx` failed once.

**Cause.** The birth time was the only identity, and 0 stood for an unknown one: two of those were equal, and one differed from any known time. An overwrite in place keeps the birth time, and the name changed only at a checkpoint.

**Fix.** A journal also records its file handle, and unknown attributes are not compared. Its change time must be one that the store can have caused.
See [the decision](../decisions/journal-identity.md), which also has the costs.

**Test.** `rollbacks/copy_without_birth_time_is_trusted.py`, `rollbacks/loss6_backup_copied_over_both_directories.py`, `assumptions/unknown_birth_time_needs_resume.py` and `journal_identity_test.go`.
