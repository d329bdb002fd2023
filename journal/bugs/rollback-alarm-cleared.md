# A re-check cleared the rollback alarm

**Found by** a model that reviewed the second release.

**Symptom.** After `REASON_ROLLBACK_DETECTED`, one re-check of a lost acceptance let the same client accept a second digest.

**Cause.** The audit looks for marks, and any request for a lost acceptance writes its mark again. As a client's first call, a re-check hid the rollback entirely.

**Fix.** The alarm is state in the client, and ends when all deciding votes report a later restore. A re-check of a remembered acceptance is audited first if it may use
a connection that is newer than the last verdict. A lasting alarm must not be false, so audit replies now carry incarnations, and a superseded process's reply does not count.

**Cost.** One round trip for such a re-check.

**Tests.** `TestAlarmOutlastsARecheckOfTheLostAcceptance`, `TestRecheckAsFirstCallDoesNotHideARollback`, `TestAuditReplyOfSupersededProcessRaisesNoAlarm`.

## Another client's re-check

A re-check by another client, before the first audit, still hid the loss. An owner could tell a rewritten mark only by its time, which comes from other clocks.

**Fix.** The client is now a witness. Each vote carries its owner's durable position, and the audit returns the highest ones. An owner fails the audit if one recorded cold start had a majority of
disks behind them. No request can change that record, and it covers every verdict of the client, not four samples. As before, one owner that confirms is enough, so a liar raises no alarm.

**Cost.** About 5 bytes per vote. The two new message kinds go only to a client whose request IDs announce them, and to a group that has sent such a vote, so earlier releases work in both directions.

**Tests.** `TestAnotherClientsRecheckDoesNotHideARollback`, `TestStartFromAStaleMinorityRaisesNoAlarm`.
