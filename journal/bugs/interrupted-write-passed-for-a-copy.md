# An interrupted write made a journal pass for a copy

**Found** by a model that tested [the use of the change time](../decisions/journal-identity.md), which caused it. Intact journals of all six owners needed `resume` after a kill during `fsfreeze`,
after a torn commit that followed 4 idle seconds, and after XFS was mounted with `inode32`.

**Cause.** A write that waits for a frozen file system sets the file's times at the thaw, even if its process has been killed. A torn write sets them without a readable frame. XFS has two encodings of a file's handle.

**Fix.**

- An empty write precedes each write and rename. It waits for the thaw and changes nothing, so a killed process ends there. A process that goes on renames the journal before it reports the late commit.
- Each unit has the time of its write, so any part of a torn frame explains the change time.
- Handles are compared only if their types are equal.

Renaming the journal before the first write after an idle second would also cover a write of which nothing arrives. It was not built: at a low rate, every commit would rename the file.

**Cost.** One system call per commit, and 4 of each 512 bytes.

**Test.** `storage/kill_during_freeze_needs_resume.py`, `storage/xfs_mount_option_needs_resume.py` and `TestTornWriteAfterAnIdlePeriodMakesNoCopy`.
