# Clients counted a vote that another address book of one version revokes

**Found** by a testing model, with `clients/client_misses_revocation_of_same_version.py`. 20 of 20 new clients accepted with a vote that both other voters knew to be revoked.

**Cause.** Lookups and forwarded calls used the node's own book, without the revocations from its peers' books. Those also reached only direct neighbors.

**Fix.** Both include them, also in a page for a client that has the same version. A node passes a book that adds a revocation on to its neighbors.

**Cost.** While books differ, each page has all nodes. No format changes.

**Limit.** A vote has only the version, so a client that has read it learns the revocation at its next refresh, about once a minute, from a node that has it
(`TestKnownIssueRunningClientLearnsARevocationOfTheSameVersionLate`). Closing that window needs a new field in votes, which was not attempted for lack of time.

**Test.** `TestClientsLearnTheRevocationsOfAnotherBookOfOneVersion`.
