# A seal after a restore was forgotten

**Found by** a tester, a model, with `restore/seal_after_restore_is_ignored.py`. It also named the second form below.

**Symptom.** After a restore, the operator sealed a committee's highest epoch to end it. The command printed "Stored", and the daily job then registered the committee's next epoch, which accepted certificates.

**Cause.** The restore had sealed the epoch, so the line had no new fact, and was neither sent nor journaled. Only a journaled seal told an ended committee from a restored one.
In the second form, a restore replayed a lost epoch as sealed, and so did not replay the authority's seal. Only one journal then had it.

**Fix.** Such a seal is logged as an *end record*: the seal, with its own hash in the list of resolved updates, which makes it new exactly once. `registry apply` writes one, and so does a restore for each end that a log has applied. The first version also recorded a seal that was never sent, which `TestRestoreReplaysNoPruneThatALostRestoreCanceled` caught.

| Option | Outcome |
|---|---|
| Write the seal only to the journal | Not built. A backup and other copies of `admin/` would lack it, so a disaster would reopen the committee. |
| Let a seal of a restored epoch change the state | Not built. Existing logs with such a seal would replay to other barrier IDs, so it needs a new entry format. |
| Register and seal one more epoch | Not built. It uses an epoch number that the operator never chose. |
| An end record | Chosen. No format changes. |

**Cost.** One log entry per 512 ended committees, and one hash for each in every node's memory.

**Tests.** The script, and `TestEndOfACommitteeReachesACopyWithoutTheJournal` for both forms.
