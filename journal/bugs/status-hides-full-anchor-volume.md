# Full anchor volumes blocked every revocation, and `status` said healthy

**Found by** a tester (a model). With three full anchor volumes in group 0, a revocation timed out and the signer still counted. `status` exited 0 with two further failures tolerated, and no alert fired.

**Cause.** An acceptor saves each value in its anchor directory before it votes. It only logged a failure of that write.

**Fix.** The acceptor keeps the failure, and the node reports that it is not ready, as for a full data volume. `status`, `--safe-to-stop` and the alerts all derive from that.
The acceptor repeats the write every second. Otherwise a node whose peers had chosen the value without it would stay unready until the next registry change.
A lower bound on the volume's free space was rejected: anchor volumes may be small, and it would miss every other cause of a failed write.

**Cost.** A load balancer stops using such a node, although it still decides certificates.

**Tests.** `TestNodeThatCannotArchiveAnEntryIsNotReadyUntilItCan`, `audit/status_healthy_with_full_anchor_volume.py`.
