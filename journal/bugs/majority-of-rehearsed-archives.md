# A restore replayed a rehearsal's parents if most owners had them

**Found by** a model that [ported the reproductions](../decisions/ported-restore-and-storage-reproductions.md#bugs-found). Its fix covered only a minority.

**Symptom.** If most of group 0 had `received-updates/` or disks from a test on booted copies, a restore replayed that test's late parents and signer revocations without a question. Real signers became clones, or revoked, for good.

**Cause.** An update that only lowers weights needed no confirmation if a majority had it. But a rehearsal writes the same files on as many nodes as the real mesh does.

**Fix.** The exemption is deleted. Such an update stops the restore until the operator moves the files away, supplies it from a journal or a backup, or passes `--confirm-log`. Stopping forgets nothing.

**Cost.** One flag for a restore whose journal lacks a real parent or revocation, and nothing else.

**Test.** `TestRestoreAsksForALateParentThatEveryOwnerHas`. It replaces the test that required the exemption, and still requires the replay once the operator confirms.
