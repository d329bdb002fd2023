# An interrupted replacement's key survived a clock step

**Found** by a tester, a model, with `topology/interrupted_key_survives_clock_step.py`.

**Cause.** Its generation came from the clock, and was recorded nowhere in `admin/`.

**Fix.** `admin/NODE-key-generation.pending` holds it from before the key is written until the replacement completes. Later generations exceed it.

**Cost.** One more durable write per replacement.

**Test.** `TestRevocationExceedsAnInterruptedReplacementsGeneration`.
