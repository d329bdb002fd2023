# `WithIdentity` ignored its own ca.pem

**Found by** a tester, a model. After the first identity was revoked and its directory abandoned, a CA rotation cut the second one off for good.

**Cause.** `WithIdentity` takes a `tls.Config`, which cannot reload its CAs, so it followed the first identity's file.

**Fix.** `LoadConfig` attaches its reloading roots to the configuration, as a session cache that stores nothing. That field survives `Clone`, and the signature stays.

**Cost.** None. A program that sets its own `ClientSessionCache` follows the first identity's file as before.

**Test.** `TestSecondIdentityFollowsItsOwnCAFile`, `clients/with_identity_follows_closed_identity.py`.
