# A restore of group 0 ignored a proof that every log had lost

**Found** by a model that tested the fixes of `restore`. Group 1 had been rolled back too, and accepted a second digest.

**Cause.** The lost proof counted as a sign of a whole-mesh rollback only if group 0 was not restored.

**Fix.** It counts in every restore that omits a group, as a lost update does.

**Test.** `TestRestoreOfAnotherGroupNoticesALostProof`, and `restore/restore_of_first_group_ignores_lost_proof.py`.
