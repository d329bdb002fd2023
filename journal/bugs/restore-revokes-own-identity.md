# A restore revoked its own identity

**Found by** a tester, a model, with `restore/restore_revokes_its_own_administrator.py`.

**Symptom.** In a disaster, the copy of `admin/` had an identity that was since revoked. The dry run passed. The restore replayed the revocation, was rejected from then on, and named no remedy.

**Cause.** Nothing compared the replayed revocations with the command's identity.

**Fix.** The plan does, so the dry run and the restore stop before the order, and say how to issue a new identity.

**Cost.** None.

**Test.** The script.
