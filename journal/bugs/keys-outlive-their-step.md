# Keys stayed valid after the step that should end them

**Found** by testers (models) with `ca_rotation_reuses_stolen_key`, `rotation_rerun_fails`, `enrollment_does_not_disable_other_copies` and `interrupted_replacement_key_stays_valid`.

**Cause.** To be repeatable, steps reused a key or a key generation: `ca add` kept a pending CA, `authority enroll` kept the authority key, and a second `topology replace` used the first one's version. A repeated `authority rotate --next-recovery-key` failed, because its recovery key was already superseded.

**Fix.** Each run ends with a key that no earlier run had. `ca add` always creates a CA. The enrollment names a new authority key; a rerun sends the same link, because the log admits only one, and then rotates. A rerun of `topology replace` or `topology add` skips the interrupted version and revokes the keys below its own. A repeated rotation signs with the next recovery key.

**Cost.** A second `ca add` needs `ca.pem` to be copied again. A backup of `admin/` from before the enrollment needs a rotation.

**Test.** `TestSecondRotationRetiresAPendingCA`, `TestRerunRevokesTheKeyOfAnInterruptedChange`, `TestEnrollmentDisablesEarlierCopies`, `TestInterruptedEnrollmentEndsWithANewKey` and `TestRotationOfTheRecoveryKeyRunsAgain`.
