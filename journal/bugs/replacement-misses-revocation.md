# A node from an outdated admin/ admitted a revoked key

**Found** by a tester, a model, with `topology/outdated_admin_trusts_revoked_key.py`.

**Cause.** The node's book lacked the revocation. Gossip compares versions, so peers never sent it theirs, and it would not have adopted one that lacks its own replacement.

**Fix.** A node that rejects a divergent book answers with its own. The receiver enforces the revocations of a verified peer's book beside its own, if a command could merge the two.
That condition keeps a copy that has replaced a majority from stopping the group. A node that is not ready answers another node's key on the API port only after a majority read.

At first, a replacement from the current `admin/` could then get a lower generation than such a revocation, and never join. A change now exceeds every generation that a node reports.

**Limit.** The exchange takes two round trips after the first gossip of each start. Until then the node is like any that [a revocation has not reached](revocation-windows.md).

**Two books of one version** were exchanged only in a recovery, so running nodes admitted a key that their peers had revoked. Gossip now has a hash of the book's content.

**A book whose nodes are gone** (`topology/replacement_misses_unmerged_revocation.py`). Nodes kept only its revocations, which they could not prove to a later replacement. They now store the signed book too,
and send it to each peer whose gossip has another hash. Only the keys in which that book is ahead count toward the majority. Test: `TestNodePassesOnADivergentBookAfterItsRestart`.

**Cost.** One more message for each rejected book, and 8 bytes per gossip message in `qcmesh-peer/6`.

**Tests.** `TestNodeFromAnOutdatedCopyLearnsRevocations`, `TestNodeTakesTheRevocationsOfADivergentBook`, `TestRunningNodesExchangeTheRevocationsOfTwoBooksOfOneVersion`.
