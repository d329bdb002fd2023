# Reads took twice their --timeout

**Found** by a tester, a model: with three of five nodes paused, `committee --timeout 8s` took 15 s.

**Cause.** Each round of the revocation survey started its own timeout inside that of the retries.

**Fix.** The survey has one timeout.

**Test.** `TestRevocationSurveyHasOneTimeout`.
