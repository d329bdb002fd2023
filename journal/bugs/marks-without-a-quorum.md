# A lagging owner's mark was listed permanently

**Found by** the testers "evidence", "history" and "documented", which are models (ANSWER-5).

**Symptom.** One owner without peers endorsed a certificate of known clones, or the conflict of an accepted one. It was then `QUORUM_LOST` and possibly accepted for good, and on the recall list.

**Cause.** A mark is one owner's endorsement, and anti-entropy copied it to all. After that nothing told it from an acceptance.

**Fix.** Owners that copy a mark which they would refuse prove that a majority never endorsed it, and make it void. Until then, a refusal prefers a majority without it.

| Other option | Why not |
|---|---|
| The client sends the longest log that it has seen | A new client has seen none, and a conflict is not in the log. |
| An owner without peers abstains | It needs a clock, and leaves a window. |
| No copy of such a mark | A recovery must copy it, so each refill spreads it. |

A mark stays listed if no majority can testify. [Restarts](restart-keeps-minority-mark.md) at first caused that too.

**Cost.** Stored values have format 2, which earlier releases refuse. A refusal can take 100 ms longer, a dispute costs one read of the group, and a scan of marks one more lookup per record.

**Tests.** `TestConflictThatOnlyLaggingOwnersEndorsedIsNotListed`, `TestFurtherSignersReviveAVoidMark`, `TestMinorityCannotVoidAnAcceptance`, `TestRefusalOmitsAMarkOnlyIfAMajorityLacksIt`.
Random schedules require that no accepted certificate is void.
