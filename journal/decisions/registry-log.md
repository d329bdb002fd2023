# Registry log, barrier and gossip

## Problem

Quarantine must take effect in real-time order in every group, without a shared group on the path of each certificate. Stock Raft
assumes that a disk never goes back in time, so each log index is a Paxos register that recovery protects.

## Choices

- **One register.** An acceptor keeps state only for the next index and answers older proposals with the log. Every entry takes both
  phases. Skipping phase 1 for a stable proposer would save two of about eight round trips per equivocation, and was not built: on five
  machines 2 ms apart, conflict to `stored` took 24 ms at p50.
- **No leader election and no "propose" message.** Proofs reach all acceptors by gossip. The last proposer goes first and the others
  follow 150 ms apart.
- **A barrier per fact, not per entry.** Entries batch several proofs, and one group that is down would otherwise hold up the rest.
- **A majority read waits for an accepted value.** A chosen entry may be known only to a proposer that has crashed. Reading sizes alone
  would miss evidence that some response had already shown as stored.
- **Gossip follows a de Bruijn graph of groups** (g to 2g and 2g+1) plus a ring. A tree rooted at the registry group splits when that group is
  down, which is when gossip of proofs matters. A ring alone has 119 hops at 600 nodes, against 7.

## Cost

Every node verifies and syncs every proof, so one equivocation costs about 7,000 messages and 1,200 syncs at 600 nodes (counted from the
protocol). That suits a rare event. The default load has one a second.
