# `identity request` failed for a directory without a certificate

**Found by** a tester, a model, after `topology add` on an external CA: "cert.pem: no such file".

**Cause.** The request took its subject and hosts from cert.pem, which such a directory gets only from `identity install`.

**Fix.** Without cert.pem they come from the directory's request.pem, if that is for this mesh.

**Cost.** None.

**Test.** `TestRequestIsRepeatableBeforeTheFirstCertificate`.
