# The output of `evidence watch --json` was unreadable

**Found by** an earlier tester, a model (section F of the known cases).

**Symptom.** `evidence verify` and `restore --evidence` reported a syntax error at its second line.

**Cause.** They read one JSON value.

**Fix.** They also read JSON Lines. `evidence export` does not replace a file of several lines, to which a watch may still append.

**Cost.** None.

**Tests.** `TestParseEvidenceLines`.
