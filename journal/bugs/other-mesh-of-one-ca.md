# Another mesh of one external CA was trusted

**Found by** models: a review of the second release, and the tester "topology" (SECURITY-4).

**Symptom.** A rehearsal's receipt was valid for production. During the move to an external CA, a client took `accept` from the rehearsal's nodes.

**Cause.** Neither had an expected mesh. The checker compared the genesis hash only with the receipt's own certificates, and a client took it from its own certificate,
which has none if qcmesh's CA issued it.

**Fix.** A file that trusts an external CA names its mesh in its first line, so the trust and its limit travel together. Putting the URI in every certificate
would have left existing clients without one. If no mesh is known, an external CA's certificate is rejected.

**Cost.** An older CA file without a `cert.pem` beside it needs `--genesis-hash`. A move that is under way during the upgrade needs `ca add` again.

**Tests.** `TestMeshesOfOneExternalCAShareNoReceiptOrIdentity`, `TestClientWithACertificateOfTheOldCARejectsAnotherMesh`.
