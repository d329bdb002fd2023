# Retention pruned an acceptance that was seconds old

**Found by** a tester (a model): `restore/retention_prunes_fresh_acceptance.py`.

**How it showed.** A release was accepted in an old epoch while the command waited for another group's scan. The epoch was sealed and pruned, with exit status 0.

**Cause.** The only check for recent acceptances preceded the seal by the time of the slowest scan.

**Fix.** Each scan returns a token for the end of the owner's log. From there the command reads the new records just before the seal, and again if
that read was slow. It reads once more after the seal, when the marks are final, and prunes only what still qualifies.

**What remains.** An acceptance between the last read and the seal leaves its epoch, and the later selected ones, sealed with all their records and a warning.
Closing that window needs a seal that can be withdrawn, but a refusal as `sealed` is final. See retention-suspension.md.

**Cost.** At least two more requests per owner and run.

**Tests.** `TestAcceptanceAfterTheSelectionKeepsItsEpochAndLaterOnes`, `TestPruneKeepsEpochsThatWereUsedWithinTheAge`.
