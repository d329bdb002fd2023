# A replacement undid a concurrent retirement

**Found** by a tester (a model) with `concurrent_commands_write_stale_state`. The new node trusted a retired CA, or its retired group returned.

**Cause.** Commands read the admin directory before they took their locks, and took different ones.

**Fix.** Each command that changes keys, certificates or the address book holds one lock from before it reads the directory.

**Cost.** Such a command fails if another holds the lock for longer than `--timeout`.

**Test.** `TestChangesWaitForTheLockOfTheAdminDirectory`.
