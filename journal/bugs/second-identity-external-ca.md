# A client from `WithIdentity` did not survive the move to an external CA

**Found by** a tester, a model. Every handshake failed with "neither ca.pem nor cert.pem names the expected mesh", although both did.

**Cause.** The second identity reloaded its files only when TLS asked for its certificate, which follows the check of the server's mesh.

**Fix.** That check reloads the files first.

**Tests.** `TestSecondIdentityFollowsTheMoveToAnExternalCA`, `clients/with_identity_fails_after_external_ca.py`.
