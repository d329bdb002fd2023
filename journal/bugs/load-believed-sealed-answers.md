# `load` believed one sealed answer for every key

**Found by** a model that reviewed the fault tests.

**Symptom.** One answer with `sealed` and `historyIncomplete` excused both on every key of the run, and with them every lost acceptance.

**Cause.** `load` did not know the operator's commands, and inferred a restore from the answers under test.

**Fix.** After its last request it reads the seals, prunes and restored groups from the registry, and records them in the history. The registry has no times, so a seal is allowed
for the whole run and never required. The old rule remains for older histories, and, with a warning, if the registry cannot be read.

**Test.** `TestSealedAnswersAreExcusedOnlyWhereTheRegistryHasASeal`.
