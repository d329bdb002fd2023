# A restore replayed a rejected update instead of the confirmed one

**Found by** a model that reviewed the second release.

**Symptom.** Two overlapping applies gave one ID different keys. After a restore, seven clones were accepted with weight 7.

**Cause.** The journal has both updates, and the replay took them in the order of their hashes.

**Fix.** Confirmed updates are replayed first. An unconfirmed one that then contradicts the log is skipped. If an update that may have been stored cannot be replayed, `restore` fails after it has reactivated the groups, and registrations wait for the operator.

**A failed attempt.** An earlier fix wrote a `.rejected` marker. In an old admin directory, it hid an update that another copy had sent again and stored. There is no such marker now: the registry owners' saved entries confirm what was stored.

**Cost.** A conflict between two unconfirmed updates needs a manual step.

**Tests.** `TestRestorePrefersAConfirmedUpdateToARejectedOne`, `TestRestoreOmitsTheParentsOfARejectedUpdate`, `TestRestoreFailsIfEitherOfTwoConflictingUpdatesMayBeConfirmed`, `TestRestoreReplaysAnUpdateThatWasRejectedOnceAndStoredLater`.
