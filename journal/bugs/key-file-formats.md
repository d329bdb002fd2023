# Common exports of keys and certificates were neither read nor named

**Found by** earlier testers, which are models (section F of the known cases, and PROMISE-5).

**Symptom.** Errors said "no known format" or `<nil>` for JWK, PKCS #7, PKCS #12, DER and X25519 files, and for Vault's signatures.

**Cause.** The readers knew only the formats that they accept.

**Fix.** They now also read a DER certificate, a `CKA_EC_POINT` as a BIT STRING, and Vault's prefix. For the other formats, package `fileformat` gives the name and the command that converts it.

**Cost.** None.

**Tests.** `TestRegistryLineReadsEveryExportOfOneKey`, `TestSignNamesTheFormatOfAnUnusableKeyOrSignature`.
