# A cosigner signed for the wrong mesh

**Found by** an earlier tester, a model (section F of the known cases).

**Symptom.** Without `admin/` or `--mesh`, `sign --certificate` added a signature for the mesh `local` and exited 0. The mesh then refused the certificate.

**Cause.** A certificate does not state its mesh, and `sign` did not check the earlier signatures.

**Fix.** `sign` fails if no earlier signature is valid for its mesh name, and otherwise warns about each invalid one.

**Cost.** One verification per earlier signature. A file with only placeholder signatures is rejected.

**Tests.** `TestSignRefusesToAddASignatureForAnotherMesh`.
