# One call's failure paused its whole group

**Found by** the tester "history", a model (HANG-3).

**Symptom.** With no fault, re-checks of pruned epochs made a gateway hold half of its new releases. So did calls for an epoch that a group had not received.
One paused group also held the lookups for other groups' keys.

**Cause.** The collector took every attempt without a majority of votes for a failure of the group, and paused its flow. A lookup asked only the three links that had answered last.

**Fix.** An owner marks an abstention that concerns only the key, and the flow pauses only if no majority serves. A misrouted call is looked up and routed again at once.
A lookup that gets no answer asks another group. The mark is a zero reason, because released clients reject a new field.

**Cost.** Up to three more requests for a slow lookup.

**Tests.** `TestFailureOfOneKeyDoesNotPauseItsGroup`, `TestMisroutedCallWithoutRetriesGetsAVerdict`, `TestSilentGroupDoesNotBlockALookup`.
