# `seen-log.json` stopped an auditor's exposure without saying how to continue

**Found** by a model that tested that file, in part with `restore/auditor_after_rehearsal.py`.

**Symptom.** After one run as root, the directory's owner could not read the file. After a run at a rehearsal's mesh, the real one was called rolled back, and no message named the file.

**Cause.** The file had mode 0600, and the messages did not say that it may be removed.

**Fix.** It is created with mode 0644, and both messages name it and the remedy. A damaged file still stops the command, because ignoring it could hide a rollback.

**Test.** `TestAuditorsExposureStaysIncompleteUntilEveryGroupIsRestored`.
