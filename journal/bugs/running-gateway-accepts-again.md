# A running gateway reported two digests as accepted

**Found** by a model that tested rollbacks. All machines of a group returned to earlier images, and got a false `resume`. One gateway process reported both digests of a key as accepted. Release e26886b held.

**Cause.** Since [the audits were deleted](../decisions/delete-client-audits.md), a client remembers nothing about what it has reported.

**Fix, in part.** A gateway or Go client remembers the digests of at least its last 100,000 accepted keys, which are those that a rollback loses. It replaces the acceptance of another digest by a hold with `ROLLBACK_DETECTED`.
That needs no message, and has no false alarm apart from a collision of 64-bit hashes. The checkers of `load`, `chaos` and `test/audit` count such a hold as a second acceptance, so it hides nothing from them.
The first version did hide one from the tests that share a client, such as `TestConcurrentConflictsAreNeverBothAccepted`, as a model that tested it showed. Their clients and gateways now fail a test on that hold.

**Cost.** Up to 200,000 map entries of 16 bytes. `BenchmarkAddAcceptance` took 590 ns on a saturated machine.

**What remains.** The group itself keeps deciding. Another client can get the second digest, and a quarantine that the rollback has lost goes unnoticed. These designs would go further, and were not built:

| Option | Obstacle |
|---|---|
| Votes carry the owner's position and its start, and the client discards those of an owner that has lost a position | It changes the vote protocol, so every client must upgrade with the mesh. One silent owner of six would stay excluded in that client. |
| An owner gives clients a token of its position, with a MAC, and becomes stale if a client returns one that it lacks | This protects all clients. But the first owners to get a token can recover from those that have yet to, and a token from a copy with the same keys would force a restore. |

**Test.** `rollbacks/loss3_running_gateway_accepts_again.py`, `TestSecondDigestOfARolledBackGroupIsHeld` and `TestRecentAcceptancesAreBoundedAndKeepTheLatest`.
