# Two old disks in turn force a restore in a group of two (open)

**Found** by the simulator, with seed 50092257 at eb4361d. It is a hold; no safety rule fails.

**How it showed.** node-1 could not sync, node-0 got an old disk, and both restarted. node-0 recovered, but node-1 did not before it got an old disk too. Its replies then made node-0's intact disk known stale, and both waited for a restore.

**Cause.** Not traced to the end. node-1's image is longer than the disk with which it took part in that cold start, so it probably reports progress that the cold start lacked, which looks like a late report of a rollback.

**Test.** `TestKnownIssueAlternatingOldDisksForceARestore` replays the seed. No fix was tried.
