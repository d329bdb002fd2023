# Who owns the registry log's state

`registrylog.Log` had 137 methods in one package, and each could change any field. Some did so across protocols: the acceptor set the proposer's
takeover timer, the proof check set the pull's deadline, and the log's replay filled the proof checker's results.

| Package | Type | Owns | Methods (exported) |
|---|---|---|--:|
| `paxos` | `Acceptor` | The durable register | 5 (4) |
| | `Proposer` | The open phase, the prepared ballot, takeover | 9 (6) |
| `barrier` | `Tracker` | Confirmations per entry and group | 9 (7) |
| | `Relay` | Confirmations to forward | 3 (3) |
| `gossip` | `Overlay` | The neighbors | 5 (2) |
| | `Heartbeat` | Its schedule | 5 (3) |
| | `Replicator` | Pushes and pulls | 11 (11) |
| `fork` | `Detector` | The split view and restore orders | 9 (5) |
| `logstore` | `Entries` | Entries, placements, prunes | 8 (5) |
| | `Snapshots` | The stored and the unsaved snapshot | 7 (3) |
| `proofcheck` | `Checker` | The verification queue | 7 (5) |
| `proofpool` | `Pool` | Proofs until they are stored | 20 (16) |
| | `Sender` | Floods, resends, submitters | 9 (4) |
| | `savedProofs` | The proofs on disk | 4 (0) |
| `addressbook` | `Keeper` | The signed book and its chain | 9 (7) |
| `registrylog` | `waiterList`, `majorityReader` | Waiting callers; read rounds | 6, 4 (0) |
| | `Log` | The order of a flush, and when the node may vote | 47 (37) |

Nodes transfer no snapshots to each other, so there is no type for that. The split cost 529 lines, from 2,630 to 3,159: imports, constructors and forwarding methods.

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| Packages | Types in one package | The compiler would not enforce ownership. |
| `Log` keeps its exported methods, and about 20 only forward | Exported components | The coordinator could then call `Append` or `Reconcile`. |
| `Log` checks that the node may vote | Each component checks | `paxos` and `barrier` would depend on `fork`. |
| The acceptor returns an `Outcome` | It calls the proposer and gossip | That is a cycle. |

`Pool` is still the widest, because seven of its methods are queries for other packages.

## Evidence that nothing changed

After each of the three steps, the simulator's full traces of seeds 1 to 300 had the same SHA-256 as before the first, and 3,000 schedules
passed with the same 17,115,580 events. That comparison takes about a minute of CPU time, and unlike a passing run it also shows a reordered message.
