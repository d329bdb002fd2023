# A partial cold start skipped the client's audit

**Found** by a tester, a model, with `clients/partial_cold_start_skips_audit.py`. Three machines were rolled back while two ran on, cut off. Only one of the three finished its recovery, and decided with those two. A gateway accepted a second digest for its latest acceptance.

**Cause.** `isAuditDue` needed a majority of changed incarnations, but one recovery makes a cold start. The verdict then stored the new incarnation, so the later restarts made no audit due either.

**Fix.** An audit is also due if a deciding vote is from an incarnation that no verdict has shown. That owner fenced a voter of each verdict after its vote, so it has all that the client remembers unless the group has lost it.
The client keeps its last 16 vectors, so that a delayed vote needs no audit by a process that has ended.

**Cost.** One more round trip for a client that got no verdict during an owner's recovery. No format changes.

**Tests.** `TestClientAuditsAColdStartThatOnlyOneOwnerHasFinished`, `TestAuditOfOneRestartedOwnerRaisesNoFalseAlarm` and `TestOnlyTheVoteOfAnUnseenIncarnationNeedsAnAudit` failed before the fix.

**What remains.** The fixer, a model, defeated the fix in the simulator (`TestKnownIssueRecoveryAcrossARollbackSkipsTheAudit`). A verdict can show an incarnation whose recovery has only sent its fences. If two more
machines are rolled back before it has copied them, it ends as a cold start under the same number. The witnesses must also have missed the lost period. Three ways to close that were rejected without building them:

- An audit at each incarnation's first deciding vote. That owner may have recovered before the last verdict and missed later entries and fences, so it needs a separate, older memory. Every busy client would also send a burst of audits after each restart.
- A new incarnation for each attempt. An attempt of a cold start is void when a peer's incarnation changes, so the owners could restart one another without end.
- A vote that names its owner's last cold start. The owners of one start record different subsets of its disks, and an active owner records none, so there is no common name.
