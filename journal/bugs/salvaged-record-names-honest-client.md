# A salvaged record could name an honest client as a forger

**Found by** a model that read [the decision on prechecks](../decisions/client-prechecks.md), which had accepted it. No script shows it on real processes.

**Symptom.** A salvage loses an epoch's registration and keeps only unverified records of it. A restore gives its ID to another epoch. The first read of such a record then logs its client as a forger, and the manual says to revoke that client.

**Cause.** Each invalid unverified record was blamed on its client, although only the record's epoch had changed.

**Fix.** A record whose mark is not at least an hour later than the last restore of the registry group names nobody. It still counts as absent.
The rule uses only the record and the log, so it also holds at the owners that copy the record. A list of doubtful IDs at the salvaged node would not.

**Cost.** Forgeries that were stored until an hour after such a restore name nobody. The sample of one request in 64 still catches their sender.

**Test.** `TestRecordFromBeforeARestoreNamesNoForger`.

## A related suspicion that was wrong

The same reader expected that forged prechecked certificates keep an old epoch from being pruned, because retention counts an unverified record as a use.
But an owner skips checks only in an epoch in which it has verified a new mark during the same minute. A forgery therefore delays a prune by less than a minute beyond a real acceptance.
`TestForgeryIsNoUseOfAnEpochWithoutARecentAcceptance` now guards that.
