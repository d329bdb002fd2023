# A re-check cleared the rollback alarm

**Found by** a model that reviewed the second release.

**Symptom.** After `REASON_ROLLBACK_DETECTED`, one re-check of a lost acceptance let the same client accept a second digest.

**Cause.** The audit looks for marks, and any request for a lost acceptance writes its mark again. As a client's first call, a re-check hid the rollback entirely.

**Fix.** The alarm is state in the client, and ends when all deciding votes report a later restore. A re-check of a remembered acceptance is audited first if it may use
a connection that is newer than the last verdict. A lasting alarm must not be false, so audit replies now carry incarnations, and a superseded process's reply does not count.

Another client's re-check before the first audit can still hide the loss. An owner could tell a rewritten mark only by its time, which comes from other clocks.

**Cost.** One round trip for such a re-check.

**Tests.** `TestAlarmOutlastsARecheckOfTheLostAcceptance`, `TestRecheckAsFirstCallDoesNotHideARollback`, `TestAuditReplyOfSupersededProcessRaisesNoAlarm`.
