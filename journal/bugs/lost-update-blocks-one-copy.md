# An update that could not be replayed blocked only one copy of admin/

**Found by** a model that read the code.

**Symptom.** After a restore had failed to replay an update with parents, another copy of `admin/` registered an epoch of those clones. Revocations in such an update were in neither the log nor its `.jsonl` file.

**Cause.** Only the journal that had the update knew of it, and a registry file cannot express a revocation.

**Fix.** The restore's last update, or the first command that fails to replay it, logs the update's hash. No copy registers an epoch until the log has its resolution, which a copy with the `.resolved` file appends.
Revocations depend on no other fact, so they are replayed on their own.

**Cost.** One more log entry per resolution, in format version 2.

**Tests.** `TestRestoreFailsIfEitherOfTwoConflictingUpdatesMayBeConfirmed`, `TestRevocationOfAnUpdateThatCannotBeReplayedReturns`.
