# Clients counted a vote that a divergent address book revokes

**Found** by a testing model, with `clients/client_misses_revocation_of_divergent_book.py`. 20 of 20 new clients accepted with a vote that both other voters knew to be revoked.

**Cause.** Lookups and forwarded calls used the node's own book, without the revocations from its peers' books. Those also reached only direct neighbors.

**Fix.** Both include them, also in a page for a client that has the same version. A node passes a book that adds a revocation on to its neighbors.

**Cost.** While books differ, each page has all nodes. No format changes.

**Limit.** A vote has only the version, so a client that has read the same or a higher one learns the revocation at its next refresh, about once a minute, from a node that has it
(`TestKnownIssueRunningClientLearnsARevocationOfTheSameVersionLate`). Closing that window needs a new field in votes, which was not attempted for lack of time.

**Test.** `TestClientsLearnTheRevocationsOfAnotherBookOfOneVersion`.
