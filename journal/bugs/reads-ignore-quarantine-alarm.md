# A gateway's reads ignored an alarm for a lost quarantine

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/reads_after_quarantine_alarm.py`.

**Effect.** After a hold with `REASON_ROLLBACK_DETECTED`, `ListEvidence` returned none of seven proofs, `GetRecord` showed an accepted key as empty, and the gateway stayed `SERVING`.

**Cause.** Reads and health used only a group's own alarm. [An acceptance that counts a quarantined signer](rollback-alarm-ignores-other-groups.md) did not set it.

**Fix.** Such an acceptance marks every group that the client has called, since all share the evidence. The mark ends with a restore of that group above all that the client had seen at the quarantine.

**Cost.** `ListEvidence` is `unavailable` at that gateway until each of those groups is restored.

**Tests.** `TestLostQuarantineCountsAsARollbackOfEachGroupUntilItsRestore` and the script.

**Regression.** A tester, a model, retired a restored group before the gateway had a verdict from it. `ListEvidence` then failed until the next refresh of the topology, because the gateway does not remember
a restore that only statuses have shown (`clients/evidence_unavailable_after_retirement.py`).
A failed check now refreshes the topology, at most once a second, and omits a retired group, as the periodic refresh would. Remembering the restore was rejected: a second rollback can undo it.
`TestGatewayListsEvidenceSoonAfterARolledBackGroupIsRetired` failed before the fix.
