# A rejected replacement reported success

**Found by** a tester, a model, with `topology/rejected_replacement_reports_success.py`.

**Symptom.** An outdated `admin/` replaced nodes during an outage. Its next `topology replace` exited 0, but the old key kept working. The current `admin/` could change nothing.

**Cause.** The other nodes rejected a book that lacked a revocation, and one accepting node counted as success. Nothing could join the two books.

**Fix.** A change fails if a node rejects its book. Before it, the command compares the contents of the nodes' books with its own. If running nodes use both, it writes
one with each node's newest key. It fails if no node has its changes, as with a rehearsal's copy, if the books give one key generation two addresses, or if
they differ for a majority of a group, which may then have run twice.

**Cost.** That of [the comparison](rotation-from-backup-undoes-revocation.md). A faulty node can make a published change exit 2, until it is revoked.

**Tests.** `TestEitherAdminDirectoryMergesDivergentAddressBooks`, `TestMergeKeepsNewestKeysAndRejectsConflicts`.
