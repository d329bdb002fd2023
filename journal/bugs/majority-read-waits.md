# A majority read waited for an abandoned proposal (HANG-8)

**Found by** the tester `evidence`, a model, with `evidence/majority_read_waits_for_lost_proposal.py`.

**Symptom.** `ListEvidence` failed at one node for as long as callers overlapped, although four owners of group 0 were healthy.

**Cause.** One reply with an accepted value made the round wait for that entry, and each new caller extended the round.

**Fix.** A reply counts once the log has everything that its sender had, and any majority of those ends the round. A round older than the timeout is
replaced.

**Cost.** None.

**Tests.** `TestMajorityReadIgnoresValueThatOneAcceptorHas`.
