# An interrupted sign blocked other users' cosigning

**Found** by a tester, a model, before the release. They got "permission denied" for the lock file.

**Cause.** A killed process leaves its lock file, whose mode followed the umask.

**Fix.** The creator sets mode 0666, and others retry until it has.

**Cost.** A lock file that stays unreadable gives its error after 30 s. A killed process still leaves an empty temporary file.

**Test.** `TestLockFileIsOpenToOtherUsersWithAnyUmask`.
