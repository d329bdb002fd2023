# A second failure during a reopening crashed the node

**Found** by a model that reviewed the code, and shown by another (`leads/reopen_panics_on_second_failure`).

**Cause.** The store's failure callback used a verifier that did not exist if the opening had failed after the store started.

**Fix.** The store keeps its failure, and the loop reads it only from the store of its current verifier.

**Cost.** None.

**Tests.** `TestSecondFailureDuringAReopeningIsRetried`.
