# "Recover from a disaster" sealed a healthy mesh, and its step 7 failed

**Found by** a tester, a model, that followed the manual.

**Symptom.** After the loss of `admin/` alone, the procedure sealed every epoch, although a copy and an import suffice. Step 7 failed in a client's directory.

**Cause.** The introduction applied all steps to that case. Step 7 named `identity issue` without a command, and that overwrites no identity.

**Fix.** The loss of `admin/` needs step 2 alone. Step 7 writes a new directory, from which two files are copied.

**Cost.** One further identity, without a role.

**Tests.** `TestManualRecoversALostAdminDirectoryWithoutASeal` runs step 2 alone, and would also have passed before, since only the text was wrong. `TestManualRecoversFromADisasterWithItsBackup` now runs step 7.
