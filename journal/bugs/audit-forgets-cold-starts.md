# A client's audit forgot a rollback after eight cold starts

**Found** by a model that tested the client's audit, with `clients/gateway_misses_after_nine_starts.py`.

**Symptom.** A gateway was idle during a rollback of all machines and nine cold starts. It then accepted a second digest without an alarm.

**Cause.** The audit compares the client's positions with the group's cold starts, of which the history keeps eight.

**Fix.** Each owner also keeps the 256 starts that last left its history. They are not sent to peers, because the history is in many messages.

**Cost.** From the ninth on, each cold start rewrites that list.

**Second fix.** That only narrowed the window: an older start was still forgotten, and a refilled owner lacked the list. 32 rolling restarts also displaced the incarnations by which an owner
recognizes a vote from an erased history. An owner now confirms nothing that it cannot check. Once it may have forgotten a start, it assumes one from empty disks before those that it knows, and a vote's incarnation
counts as erased unless the history or a known start names it. A stale disk discards its list, which may have a gap. One deciding owner that can check suffices.

**Cost of the second fix.** A client of an intact mesh holds on a group until it restarts, if it got no verdict from that group during about 264 cold starts, eight and a refill of all deciding owners, or 32 single restarts of each of three owners.

**Tests.** `TestClientsAuditOutlastsTheHistoryOfColdStarts` and `TestClientsAuditPassesAfterPlainRestarts`. `TestClientsAuditFailsAfterAForgottenColdStart`, `TestRefilledOwnerConfirmsNoVoteFromBeforeItsColdStarts` and
`TestClientsAuditFailsForAnIncarnationThatRollingRestartsDisplaced` failed before the second fix.
