# A cut-off group ignores the conflict of newly registered signers outside an epoch

**Found by** a model that tested the core (`open/lagging_group_drops_outsider_conflict`).

**Symptom.** Signers were registered while a group was cut off. They signed two digests for one of its keys, in an epoch that they are not in. Both were refused, but no evidence arose, and the signers counted in their own committee.

**Cause.** `findOutsiders` checks only the signatures of signers in the owner's own log, and a registration has no barrier.

**At first** two designs were rejected on paper. Keeping the statements of unknown keys lets anyone's fresh keys cost signature checks and evict registered signers' statements.
A barrier would make every registration fail while any group is cut off.

**Fix.** The first, without its two faults: such statements stay unchecked until their key is registered, and have a capacity of their own in [the list of statements](../decisions/statement-list.md).

**Test.** `TestConflictOfASignerThatALaggingGroupDoesNotKnowBecomesEvidence`.
