# An offline replacement from a backup left the stolen key valid

**Found** by a tester, a model, with `topology/offline_revocation_misses_newer_key.py`. Every command exited 0.

**Cause.** A key's generation was its address book's version, and each offline change skipped to the hours since 2026 and then 100 more. A copy with n such changes ran
n x 101 hours ahead of the clock, so another copy's later key was the lower one. A generation has too few versions for a finer clock.

**Fix.** Versions are consecutive again. Every replacement or revocation takes a key generation above the book's, those that nodes report, and the half seconds since 2026.
The command waits for the next half second, so two in sequence never tie. Two books of one version are merged like any others.

**Limit.** Copies that share no running node have only the clock to order them (`TestKnownIssueRevocationWithALateClockMissesAKey`). Revoking both keys in a merge could stop a healthy owner.

No choice of the generation can fix that. Let copy A replace a node and copy B then revoke it, with B's clock behind. Each command has the same inputs as when B acts first, with right clocks,
and A then replaces the revoked node. That key must be valid, so both histories end with one result. A book with the history of each key could show that the two commands were concurrent,
but not their order, and only once the books meet. That was not built: it changes the signed format and every merge, and it would revoke the healthy replacement of the second history.

**Cost.** Up to 0.5 s per replacement or revocation. Generations have eight or more digits; no format changes. Two tests that expected generation 2 now expect the address book's.

**Test.** `TestLaterReplacementRevokesTheKeyOfEitherCopy`.

**Later.** [The quorum](../decisions/revocation-quorum.md) ended this for every revocation that has succeeded, and replaced the tests of the known issue.
