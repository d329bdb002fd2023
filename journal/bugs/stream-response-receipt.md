# A saved stream response was called invalid

**Found by** the tester "connectors", a model (ANSWER-8).

**Symptom.** `receipt verify` exited 1 with `unknown field "requestId"`, although the manual permits saving the whole response.

**Cause.** The parser knew only `VerifyResponse`.

**Fix.** It also unwraps `VerifyStreamResponse`.

**Cost.** None.

**Tests.** `TestParseReceiptReadsEveryResponseThatHasOne`.
