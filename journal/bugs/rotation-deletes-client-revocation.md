# A rotation deleted a true revocation from client/

**Found** by a tester, a model, with `topology/client_files_lose_kept_revocation.py`. `admin/` was restored beside a current `client/`, and rotated the key while the two nodes with a revocation were stopped. `revoked-nodes.json` vanished, and new identities lacked it.

**Cause.** The rotation ignored that file, and then rewrote it from its own book.

**Fix.** While a node with a valid key is silent, the file's revocations count like those that a node reports. A rotation asks to keep them, so the script passes `--yes`, an enrollment fails, and a topology change leaves them in the file. This also narrows [an open bug](rotation-misses-minority-revocation.md).

**Cost.** With a node down, an abandoned revocation in `client/` needs `--reinstate` in a rotation, and blocks an enrollment.

**Test.** `TestRotationKeepsAClientRevocationThatASilentNodeMayHave`.
