# The audit missed a rollback across an upgrade

**Found** by a tester (a model), with `clients/audit_misses_start_of_earlier_release.py`. An upgrade was undone with machine images and repeated, and a gateway accepted a second digest.

**Cause.** a884166 records no cold start, and its starts took the disks above the incarnations of the gateway's votes. No recorded disk was behind them.

**Fix.** An owner confirms nothing if it knows neither from its history nor from a start a majority of the votes' incarnations.

**Cost.** None found: an owner that has recovered since a vote knows its incarnation, unless 32 later ones have displaced it.

**Test.** `TestClientsAuditFailsForIncarnationsThatNoRecordedStartPrecedes` failed before the fix.
