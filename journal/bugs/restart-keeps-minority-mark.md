# One restart made a minority's mark permanent

**Found by** a tester of verdicts, which is a model.

**Symptom.** Two lagging owners of five, or one of three, endorse a refused certificate, and another restarts with an intact disk. The digest stays listed as possibly accepted.

**Cause.** A recovering owner copies the mark without a dispute. A majority then has it, which ends the other owners' disputes.

**Fix.** Disputes are stored, and a recovering owner disputes a mark that its disk refused before the recovery. Trusting the anchor instead was rejected, because a whole machine can be
rolled back with it. The rule needs no current disk: a rollback keeps a prefix, and an incarnation that refused a certificate at any point endorsed nothing afterwards. It does need a disk of
the last active incarnation, since an abandoned one says nothing about its successors. The group's list of fenced incarnations shows that.

**What remains.** Let A and B have a mark, D and E refuse it, and C return with an empty disk. Either A and B lagged, or A, B and C accepted it before the refusing fact. All five disks can be equal in both cases,
so the digest must be listed, and `possiblyAcceptedDigests` is defined that way. The same holds for a disk from before the refusing fact. A disk from the middle of a recovery [was fixed later](interrupted-recovery-keeps-mark.md).
The code is more conservative than that for a disk that is known stale, and beyond the bounds in [copy-in-recovery-keeps-mark.md](copy-in-recovery-keeps-mark.md) and [later-entry-keeps-mark.md](later-entry-keeps-mark.md).
With one lagging owner of five, two such owners are needed before the others have made the mark void.

**Cost.** Stored values have format 3. A dispute writes about 50 bytes twice, and is repeated until it is decided instead of for 10 minutes.

**Tests.** `TestRestartsKeepNoMinorityMark`, `TestRecoveringOwnerDisputesTheConflictOfItsOwnRecord`, `evidence/one_restart_keeps_minority_mark.py`, `evidence/recovery_copies_minority_mark.py`.
`TestUnnoticedRollbackVoidsNoAcceptance` fails without the two conditions above.
A random history of the real system had the remaining case once in 60 s of faults: two lagging owners, and then two that lost their data directories.
