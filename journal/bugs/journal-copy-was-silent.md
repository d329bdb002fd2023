# Reads silently copied no update to the journal

**Found by** the testers "restore", "leads", which are models (RESTORE-6).

**Symptom.** With node-0 paused, or after a restore had shortened the log, a later rollback reopened an epoch.

**Cause.** The copy asked the owners in turn under one deadline, started at a position that it did not check, and discarded its error.

**Fix.** It asks all owners at once for a majority read, checks the hash chain from the last confirmation, reconciles the whole journal on any difference, and warns on failure.

**Cost.** `status` takes up to 4 s without a majority of group 0, and reads the registry when that has a new update.

**Tests.** `TestStatusCompletesTheJournalWhileTheFirstOwnerHangs`, `TestStatusCompletesTheJournalFromAShortenedLog`.
