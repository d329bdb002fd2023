# Calls waited although a majority was reachable

**Found by** models: a review of the second release, and the testers "capacity" and "clients and connectors".

**Symptom.** After a partition, calls waited up to 4.6 s. One paused owner kept a client from dialing a restarted one. At its descriptor limit, a client had no connection to some groups.
`Connect` failed if its three random endpoints were down. A client kept second connections to its seeds.

**Cause.** An attempt acted only on replies, and counted on every owner that it had asked. A lookup had its own links, and never asked a fourth verifier.

**Fix.** An overdue attempt dials the owners that it skipped or lost, and replaces a link that the kernel reports as stalled. Silence alone does not count, because an
overloaded verifier would get a handshake from every client. A dial without a descriptor closes an idle link of another group. A lookup goes on to further verifiers,
and a seed's link becomes that owner's link.

After a whole group restarts, thousands of clients still need seconds for their handshakes. Only cheaper handshakes would shorten that.

**Cost.** While a call is overdue, up to four dials a second to each failed owner.

**Tests.** `TestSilentOwnerDoesNotPreventARedial`, `TestOnlyStalledLinksAreReplaced`, `TestGroupWithoutLinksTakesDescriptorsFromAnIdleOne`, `TestRefreshContinuesAfterItsFirstSeedsFail`, `TestLinksToSeedsBecomeOwnersLinks`.
