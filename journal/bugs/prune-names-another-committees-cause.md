# `registry prune` named one skipped committee with another's cause

**Found by** a tester (a model), under concurrent seals.

**Symptom.** `skipped 2 committees, such as "c3-0": committee "c3-2" changed`.

**Cause.** The message has the first name, and the result kept the last cause.

**Fix.** The result keeps the first cause.

**Tests.** `TestSkipCauseBelongsToTheFirstSkippedCommittee`.
