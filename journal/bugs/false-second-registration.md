# A second restore reported a second registration that never happened

**Found** by a tester, a model, in random runs of operator commands.

**Symptom.** After a restore from an older backup, one from a newer backup warned that an epoch "was registered both before and after a rollback".

**Cause.** The first restore's replay of the epoch was among the lost updates, and counted as a registration.

**Fix.** The epoch is sealed as before. Replays come after real registrations, and their warning names the earlier restore.

**Cost.** None.

**Test.** `TestSecondRestoreReportsNoSecondRegistrationForAReplay`.
