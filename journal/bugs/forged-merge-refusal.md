# Forged statements caused a refusal

**Found by** a model that reviewed the second release.

**Symptom.** After one verifier sent a merge with forged signatures, the others refused the only authentic certificate of that key.

**Cause.** Owners join a merge unchecked. At its deadline a request stopped waiting for the evidence, and used a conflict whose proof had failed its check.

**Fix.** A request waits without a limit until the proof of each conflict is verified, and is held at its deadline.

**Cost.** Such a key stays held, and its release needs a new round.

**Tests.** `TestForgedMergeCausesNoRefusal`.
