# One wrong lookup reply stopped a client for good

**Found by** the simulator: `TestDamagedRepliesNeverStopAClient` failed for 2 of 240 seeds, and for seed 97 after a first fix.

**Cause.** The directory believed one node for good. It kept the highest version and key generation, every node ID and every retirement, and later pages named that
version, so no honest node sent the addresses again. A false version also hid all later revocations.

**First fix, replaced.** After two replies disagreed within one version, the next page asked for all addresses. A first false reply has nothing to disagree with.

**Fix.** The directory remembers who reported what (`collector/reports.go`).

- The read that follows a failed attempt asks for all addresses. Its reply replaces those that only one verifier has reported, whatever their version, unless it lacks a
  known revocation. It also drops unconfirmed node IDs beyond its list that no handshake has shown, and with them the use of placements that name them.
- Lookups still try an address that one verifier has replaced without a new key, because the seeds may have moved long ago.
- A page with a lower version makes the client read all addresses again, and lowers an unconfirmed version.
- A revocation is kept per reporter. Only that reporter withdraws it, with a book that is not older or with a new key. That is as if it had never spoken, so it adds no power to a liar.

**Rejected.** Letting other nodes outvote a revocation. "One honest node reports that three are revoked" and "one liar says so" look alike to a client, which has no signed book.
So a liar that keeps lying, or that raises the version too and is not replaced at its address, still stops a client. So do revocations that a gateway got through `GetTopology`,
and so many false node IDs that lookups seldom draw a real one.

**Cost.** The read after a failure has the list of nodes, about 30 bytes each.

**Tests.** `TestDirectoryRecoversFromOneFalseReply`, `TestFalseVersionHidesNoRevocation`, `TestOnlyItsReporterWithdrawsARevocation`. The simulator's test passed seeds 1 to 900.
