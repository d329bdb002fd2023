# A handshake that completed as it timed out was served without admission

**Found by** a tester, a model, that ran all verifiers on one CPU.

**Symptom.** Three nodes logged a nil-pointer panic in `reportRequests`, which net/http recovered.

**Cause.** crypto/tls returns the context's error if the context ends during the last step of a handshake, but keeps the handshake as complete.
The listener passed every failed handshake to `http.Server` for its log line. That server found this one complete, and served its buffered requests on a connection without an account.

**Fix.** The listener closes such a connection.

**Cost.** That failure is not logged.

**Test.** `TestHandshakeThatCompletesAsItTimesOutIsNotServed`. The run on one CPU was not repeated.
