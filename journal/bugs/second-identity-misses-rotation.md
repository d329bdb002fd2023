# A second identity missed a CA rotation

**Found by** the tester "clients and connectors", a model.

**Symptom.** An identity that `WithIdentity` added after one rotation got "unknown authority" after the next.

**Cause.** Any pool other than the first client's initial one counted as the program's own choice, and was never replaced.

**Fix.** A pool that equals the current CAs follows them too.

**Cost.** None.

**Tests.** `TestIdentityFromAfterOneRotationFollowsTheNext`.
