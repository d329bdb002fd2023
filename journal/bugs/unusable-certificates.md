# The checks of a certificate differed from those of a handshake

**Found** by testers (models) with `node_adopts_server_only_certificate` and `external_ca_renewal`. Nodes adopted a certificate with which they could not dial, a reissued CA made working nodes unready, and `identity install` ignored the key usage.

**Cause.** The reload imitated a handshake: it skipped the extended key usage, and took the first CA with the issuer's name.

**Fix.** The reload verifies the certificate for each usage of its role. CAs with one name and key count as one, of which a valid issue is chosen. `identity install` also checks what OpenSSL and Java enforce.

**Cost.** Up to three more signature checks in each reload, which runs once a second.

**Test.** `TestNodeKeepsItsCertificateIfTheRenewalLacksAUsage`, `TestReissuedCAReplacesAnExpiredOneInAnyOrder` and `TestUnusableCertificatesAreRejected`.
