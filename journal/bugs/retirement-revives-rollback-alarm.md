# A copy of admin/ that missed a retirement kept a false rollback alarm

**Found by** the tester `t-ops`, a model, with `restore/retirement_causes_false_rollback_alarm.py`.

**Symptom.** After another copy's `restore --all`, every change from this copy demanded a further one.

**Cause.** The alarm ends once every group that is not retired has been restored, and the copy's own address book said which those are.

**Fix.** A drained group without unpruned epochs has no record to lose, so it needs no restore either. The log shows that.

**Cost.** None.

**Tests.** `TestRestoreIsCompleteForACopyThatMissedARetirement`.
