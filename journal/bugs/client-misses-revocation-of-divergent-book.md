# Clients counted a vote that a divergent address book revokes

**Found** by a testing model, with `clients/client_misses_revocation_of_divergent_book.py`. 20 of 20 new clients accepted with a vote that both other voters knew to be revoked.

**Cause.** Lookups and forwarded calls used the node's own book, without the revocations from its peers' books. Those also reached only direct neighbors.

**Fix.** Both include them, also in a page for a client that has the same version. A node passes a book that adds a revocation on to its neighbors.

**Cost.** While books differ, each page has all nodes. No format changes.

**Running clients.** A vote has only the version, so a client that had read the same or a higher one learned the revocation up to a minute late. An owner now sends its group's
nodes ahead of a vote, if they have a revocation that it has not sent on that connection. The frame is a lookup reply with ID 0, which earlier clients ignore.
It costs one frame per connection and revocation, and five comparisons per vote.

**Tests.** `TestClientsLearnTheRevocationsOfAnotherBookOfOneVersion`, `TestRunningClientLearnsARevocationOfTheSameVersionWithAVote`, `TestAnnouncementLeadsToTheReplacedOwners`.
