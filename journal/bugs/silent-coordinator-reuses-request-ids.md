# A silently reverted coordinator accepted a second digest

**Found by** a model that checked coordination against one silent owner of six, by reading, and then shown in the simulator.

**Symptom.** A coordinator sent a merge of X and was reverted. It sent a merge of Y with the same request ID, counted the delayed endorsements of X, and accepted Y.

**Cause.** Request IDs came from a counter in the reverted memory, and a reply names nothing else. Quorum overlap does not help, because no owner endorsed Y.
It was not tried on real machines, where the replies must also survive the reverted TCP and TLS state.

**Fix.** An ID is a keyed hash of the counter, the time and, for a request about a record, its key, digest and signers. The time alone would fail with a coarse clock that is reverted too.
IDs are no longer consecutive, so a reply to several merges lists them, at 8 bytes each. The cost was not measured.

**Tests.** `TestSilentCoordinatorCountsNoReplyToAForgottenMerge`, `TestRevertedHostRepeatsNoIDForAnotherRequest`.
