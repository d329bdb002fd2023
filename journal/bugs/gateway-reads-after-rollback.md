# A gateway's reads ignored its rollback alarm

**Found** by a tester, a model. After a rollback of whole machines, a gateway held with `ROLLBACK_DETECTED`. Its `GetRecord` showed the key that it had accepted as unused with a complete history, and `ListEvidence` was empty.

**Cause.** Reads passed to any verifier without a look at the alarm.

**Fix.** Until a ready majority of the group reports a restore, `ListEvidence`, `WatchEvidence` and the group's `GetRecord` are `unavailable`.

**Cost.** An alarm for one group stops all evidence reads at that gateway.

**Test.** `TestGatewayIsNotServingFromARollbackUntilTheRestore`, `clients/gateway_reads_after_rollback_alarm.py`.
