# Reading check

Can a newcomer follow one certificate through the code from [the architecture page](../../docs/architecture.md)? A model that had written
none of the code tried it at `6456f88`, for direct votes and for coordination. It read that page first, and then the source of the client,
the collector, the node and the state machines, but no other page and no journal entry. It had also seen a style review, which names some of
the same comments. The same model made the fixes below, so no second reader has checked them.

The page explained the protocol, but its "Code" section only listed packages. Neither path could be followed without reading whole packages.

## Where the reader was stopped or misled

| Point | Problem | Fix |
|---|---|---|
| Both paths | No file or function was named. A request is a chain of queues and callbacks, so following calls ends at the first queue. | One table per path, and a paragraph on `Flush` |
| An owner's vote | Package `voter` does not vote. Package `coordinator` does, although the page sets votes against coordination. | Both package comments and the page say so. |
| The same | `coordinator.Voter` was the interface that *receives* a vote, and `voter.Voter` the type that submits the request. | `VoteResponder` |
| After the signature checks | A vote continued in `beginMerging` and was kept in `merging`, although it sends no merge. | `dispatchOperation`, `dispatched` |
| The reply after the fsync | There are two mechanisms: votes wait in the coordinator's own list, and merge replies in the host's outbox. | A step in each table |
| The coordinator's own copy | No network message or direct call reaches its own replica. It uses a loopback queue. | A step, and a comment at `sendAttempt` |
| An acceptance | It was built by `buildHold`. | `resetResult` |
| Who coordinates | By the page's table, an owner coordinates every gRPC request. It forwards one that asks for a receipt. | The table has that case. |
| Dialing | The collector dialed in `getVoteLink`. | `openVoteLink`, and likewise its relatives |
| Terms | *Join*, *mark*, *fence*, *marker*, *placement*, *slot* and *cold start* were used before any definition, or had none. | Definitions at first use, and a glossary |
| *Slot* | An owner's index, a member's state in a record, an HTTP request's share of a window, and half of a snapshot's storage | Only the first; the others are a state, a permit and an area. |
| *Vote*, *ballot* | `wire.Vote` was a Paxos reply, and `voter.ballot` had nothing to do with Paxos. | `ProposalReply`, `openVote` |
| *Relay*, *witness* | Relay also meant the chaos tool's TCP forwarders, and one page called a key's owners its witnesses. | Proxies; the sentence is rewritten. |
| *Turn*, *silent* | Metaphors for round robin, for a semaphore, and for a timeout | Round robin, permit, unresponsive |

## Side effects

A throwaway `go/ast` program listed the initializers of `if` and `switch` statements, outside tests, that assign to existing variables, call a
function for its effect, or declare something that the condition does not use. It found 181, where the style review had estimated 46, and
moved all but four onto their own lines. Those four were `else if` branches, and were rewritten one by one. A second program listed the methods with a
query's name that write through their receiver. Those that dial, close or advance protocol state were renamed. Those that only fill a cache, use
a scratch array or record a corrupt file were left.

## Considered and not done

- **A separate package for the vote's half of `coordinator`.** Both ways share admission, the queue, the signature batches and the operation's memory,
  so a split would export most of the package.
- **Renaming `authority.Anchor`**, the root of trust, which shares its name with the rollback anchor. It is used in most layers, so the
  glossary notes it instead.
- ***Copy*** still means both a second process of one node and the transfer of records. The first meaning is in error messages that operators see.

## Speed across the restructuring

5abcb26 against 518e222, which adds the package splits and the renames, and also key rotation and the risk tools. Five nodes on a quiet machine,
2,000 signers, three alternating rounds of 4 s:

| | CPU µs before | After | p99 ms before | After |
|---|---|---|---|---|
| 333/s | 1,825; 1,893; 1,968 | 1,835; 2,003; 2,055 | 1.9, 1.9, 2.1 | 1.9, 2.1, 2.2 |
| 10,000/s | 782, 792, 819 | 788, 830, 840 | 4.8, 4.3, 4.7 | 4.1, 4.9, 4.6 |

The ranges overlap. The later commit used 1 to 6% more CPU in each pair, but it always ran second, and the machine slowed from round to round.
