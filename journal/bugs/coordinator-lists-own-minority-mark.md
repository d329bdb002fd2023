# A lagging coordinator listed its own lone mark

**Found by** a tester of verdicts, which is a model.

**Symptom.** 19 of 20 calls that spanned the end of one owner's partition got `QUORUM_LOST` for a certificate that never had a quorum.

**Cause.** A coordinator omits a mark that W replies lack, but it decided at the first W, and its own was among them. Confirmed votes did the same, and `GetRecord` joined all marks.

**Fix.** A refusal or a confirmed vote waits while the outstanding replies could complete a majority without the mark. A read omits a mark that a majority lacks, unless the key's history is incomplete.
If those replies take over 100 ms, the mark is still listed until it is void, because the first W replies cannot tell it from an acceptance.

**Cost.** Up to 100 ms and one resend for a refusal whose replies differ in their marks.

**Tests.** `TestCoordinatorOmitsItsOwnMinorityMark`, `evidence/coordinator_lists_own_minority_mark.py`.

**Second fix.** Another model found that the wait, with an owner down, delayed every refusal of the key by up to 200 ms, so 15 of 48 concurrent calls were held. The first script also failed in 1 of 61 runs.
That run was not traced. The simulator gives the same answer if one link returns 100 ms after the others, and the wait shrank further near a request's deadline.
The wait now lasts 500 ms, and a request whose deadline comes first is held. A waiting request does not count toward its key's limit, and an owner that missed one wait is not awaited until it answers a merge.
The first refusals after an owner's failure therefore take up to 600 ms, and later ones no extra time.
The first script then passed 60 of 60 runs. Tests: `TestStoppedOwnerDelaysOnlyTheFirstRefusals`, `TestCoordinatorAwaitsALateOwnerThatRulesOutAMark`, `evidence/refusals_wait_for_stopped_owner.py`.

The collector had the same short wait, and did not ask an owner that had declined. It now waits 500 ms and asks it (`TestRefusalAwaitsASlowOwnerThatRulesOutAMark`).
