# An interrupted enrollment and a restore blocked each other

**Found by** a tester, a model, with `topology/interrupted_enrollment_blocks_restore.py`.

**Symptom.** `authority enroll` was killed once the log had its update, and group 0 then lost three disks. `restore` asked for the enrollment, which timed out.

**Cause.** `enroll` began with a majority read of the registry.

**Fix.** While group 0 does not serve, it takes the chain from the longest log of any node. The chain is signed, and must name the given recovery key. The command then
rotates and publishes the address book without group 0, and the restore logs the generation. A first enrollment still needs a majority.

**Cost.** One more read of the log while group 0 is down.

**Test.** `TestRestoreFollowsAnInterruptedEnrollment`.
