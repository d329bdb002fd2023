# Full anchor volumes blocked every revocation, and `status` said healthy

**Found by** a tester (a model). With three full anchor volumes in group 0, a revocation timed out and the signer still counted. `status` exited 0 with two further failures tolerated, and no alert fired.

**Cause.** An acceptor saves each value in its anchor directory before it votes. It only logged a failure of that write.

**First fix, replaced.** The node reported that it was not ready, as for a full data volume. A second tester broke that twice. With six full volumes, one proof made every `/readyz` fail, so a load balancer would have stopped payments that the group could decide. And a restart forgot the failure.

**Fix.** The status has `archiveError`, from a failed write or from under 512 KiB of free space, which is the largest update. Such a node stays ready. It counts neither for the tolerated failures nor for `--safe-to-stop`, `status` exits 1 if too few can vote, and `QcmeshAnchorUnwritable` fires.
The acceptor repeats a failed write every second. Otherwise a node whose peers had chosen the value without it would report the failure until the next registry change.
A periodic test write was rejected: it would block on a frozen volume, and keep the process from exiting.

**Cost.** One `statfs` per status in group 0. After a restart, a quota or a read-only volume shows only at the next registry change.

**Tests.** `TestNodeThatCannotArchiveAnEntrySaysSoUntilItCan`. In `audit/`: `status_healthy_with_full_anchor_volume.py`, `restart_hides_full_anchor_volume.py` and `explain_predicts_hold_with_full_anchor_volumes.py`.
