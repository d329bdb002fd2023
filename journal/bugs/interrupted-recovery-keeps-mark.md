# An interrupted recovery made a minority's mark permanent

**Found by** a developer, which is a model, in the code, while it traced [a listing that outlasted its faults](lost-disk-keeps-minority-mark.md).

**Symptom.** Two lagging owners endorse a refused certificate. A third is stopped during a recovery, and starts again with its disk intact. The digest stays listed as possibly accepted.

**Cause.** Only the process that began a recovery knew which facts the disk had before it, so the next one disputed no mark. It also dropped the stored disputes, because the
interrupted incarnation had sent a fence, and might have been active.

**Fix.** Each start stores the last active incarnation's registry checkpoint and number of proofs, and the incarnations that this disk has chosen since. Each of those began with that
incarnation's facts, so it endorsed nothing that they refuse, even if it became active and the disk was then rolled back. A start after a salvage erases the value.

**Limit.** If the epoch has changed during the recovery, the later process uses only evidence and conflicts as grounds, not seals or parents. It ignores the statements of a record that may have changed. The mark then stays listed.

**Cost.** One more stored value of about 60 bytes per start, with its own version. Earlier releases ignore it, and it is ignored after one of them has run.

**Tests.** `TestInterruptedRecoveryKeepsNoMinorityMark`, `evidence/interrupted_recovery_keeps_minority_mark.py`. `TestInterruptedRecoveryVoidsNoAcceptance` catches two mutants of the conditions.
