# `registry apply` printed only "Stored" for an epoch that a restore had sealed

**Found** by a tester, a model, in random runs of operator commands.

**Symptom.** An operator registered an epoch again after a restore had replayed it. The command succeeded without a word, and every certificate of the epoch was refused.

**Cause.** The line was already stored, so it was no part of the update that the command checks.

**Fix.** The command and its dry run warn if a restore has sealed a committee's highest epoch, and the file defines that one. It still exits 0, because applying a file again is the
documented way to finish a command, and the file's other lines are valid.

**Cost.** None.

**Test.** `TestApplyWarnsOfAnEpochThatARestoreHasSealed`.
