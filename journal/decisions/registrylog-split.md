# Splitting `registrylog.Log`

**Problem.** One type had about 210 methods in 34 files. Any of them could change the Paxos register, the address book or the proofs, so no invariant could be checked by reading one file.

**Method.** Each part took its state with it. The parts that needed nothing private of the log became packages, so the compiler enforces the boundary.

| Type | Methods | Owns |
|---|---|---|
| `registrylog.Log` | 64 | Gossip, pulls, forks, and whose entries to take during a restore |
| `registrylog.EntryStore` | 36 | Entries, snapshots, placements and salvages; the only writer of `host.Registry` |
| `registrylog.Syncer` | 9 | Majority reads |
| `membership.View` | 45 | Address books, revocations, the authority's chain, neighbors |
| `proofpool.Pool` | 44 | Proofs that are not stored yet |
| `paxos.Acceptor`, `paxos.Proposer` | 12 each | The register and its archive; ballots and contention |
| `barrier.Tracker` | 16 | Confirmations and relays |

Embedding the parts would have changed no caller, but `Log` would have kept its whole method set. Callers name the part instead, as in `log.Members.GetAddressBook()`.

Whether a node may vote is now decided in one file, `voting.go`. The proposer reaches the log through an interface of four methods.

**Check.** The simulator's whole traces were identical before and after for 48 seeds of four kinds of schedule, and so were the event counts of 1,300 more schedules.
The mutants in the moved code were rewritten and run again.
