# A minority's mark stayed listed although no disk was lost

**Found by** a checker of random histories, in 2 of 9 runs. Neither it nor its histories were kept, so these causes are those of a new random scenario with the same symptom:
a bare majority has a refusing fact, the others endorse, and 25 crashes, partitions and further entries follow.

| Cause | First failing seed | Fix |
|---|---|---|
| A recovery was interrupted after the epoch had changed. The next process no longer knew which seals and parents its disk had before, so it copied the mark without a dispute. | 1 to 3, in four of eight variants | The recovery stores what it overwrites (`undolog.go`). |
| A crash split a commit between a mark and its dispute, or between an activation and its renewed disputes. This was found by reading, and the seed was not traced. | 165 | Disputes are written first. |
| A crash split a start's first commit before the description of the last active state. | 13 | A disk that has started no incarnation still is in that state. |

Then 900 seeds passed in each variant, in groups of five and six, with and without declarations.

**Rejected.** A trusted disk could dispute every mark that it lacks. That is simpler, but one false declaration in a group of five could then void a real acceptance, and undeclared anchors would gain nothing.

**A fourth cause.** The undo entry came last in its commit, so a crash could keep a registry entry without it, and the next process forgot the earlier seals. That was known, and no seed had reached it until 400025018.
A copied record had the same order. Each undo entry now precedes the write that it describes (`TestCrashAfterACopiedEntryKeepsNoMinorityMark`, `TestCrashAfterACopiedRecordKeepsNoMinorityMark`).

**What remains.** The bounds on disputes, retained records and parents' edges.
A 3:3 split of six owners lists both digests, of which each had a quorum of signers.

**Tests.** `TestNoMinorityMarkRemainsOnceEveryOwnerIsBackWithItsDisk`, `TestSilentOwnerOfSixVoidsNoAcceptance`, `TestEvenSplitOfSixOwnersAcceptsNeitherDigest`.
