# HAProxy closed quiet streams

**Found by** an earlier tester, a model (section F of the known cases).

**Symptom.** A `VerifyStream` without traffic ended after 6 minutes.

**Cause.** The example assumed that a verifier closes every quiet connection first, but it closes only those without a call.

**Fix.** The timeouts are at their maximum, and TCP keep-alive probes find an end that is gone.

**Cost.** None.

**Tests.** `TestHAProxyServesWhileTwoVerifiersAreDown`, which scales timeouts of minutes down.
