# A lagging coordinator listed its own lone mark

**Found by** a tester of verdicts, which is a model.

**Symptom.** 19 of 20 calls that spanned the end of one owner's partition got `QUORUM_LOST` for a certificate that never had a quorum.

**Cause.** A coordinator omits a mark that W replies lack, but it decided at the first W, and its own was among them. Confirmed votes did the same, and `GetRecord` joined all marks.

**Fix.** A refusal or a confirmed vote waits while the outstanding replies could complete a majority without the mark. A read omits a mark that a majority lacks, unless the key's history is incomplete.
If those replies take over 100 ms, the mark is still listed until it is void, because the first W replies cannot tell it from an acceptance.

**Cost.** Up to 100 ms and one resend for a refusal whose replies differ in their marks.

**Tests.** `TestCoordinatorOmitsItsOwnMinorityMark`, `evidence/coordinator_lists_own_minority_mark.py`.

**Still open,** as another model found. The deadline is checked only at replies and ticks, so the wait lasts up to 200 ms. With an owner down, 15 of 48 concurrent calls for
the key were held (`open/refusals_wait_for_stopped_owner.py`). The first script failed in 1 of 61 runs, which was not traced.
