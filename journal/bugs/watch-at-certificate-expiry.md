# WatchEvidence ended with `internal` at a certificate's expiry

**Found by** a tester, a model, 12 times in one run with short certificates.

**Cause.** The verifier closed the connection under the stream, and Connect reports a truncated stream as `internal`, which callers do not retry.

**Fix.** The verifier ends the stream with `unavailable` a second earlier. `Client.Service` reports a closed connection with that code too.

**Cost.** A certificate opens no watch in its last second.

**Test.** `TestWatchEndsWithUnavailableAtTheExpiryOfItsCertificate`.
