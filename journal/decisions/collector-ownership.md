# Who owns the Go client's state

`collector.Collector` had 131 methods, and each could change any field. The code that counts votes shared a package with the code that
dials. Connection recovery and flow control were both about to change, and neither could be read or changed alone.

| Package | Type | Owns | Methods after the split |
|---|---|---|--:|
| `collector` | `Collector` | Calls, and the phases of their attempts | 58 |
| | `attempt`, `attemptTable` | One attempt's votes and proofs; the open attempts | 12, 5 |
| `lookup` | `Resolver` | Open lookups, and the links that answered last | 32 |
| `directory` | `Directory` | Addresses, revoked keys, placements, the refresh schedule | 23 |
| `linkpool` | `Pool`, `Group` | Links, backoff, descriptors, the choice of owners | 20, 13 |
| `flow` | `Flow` | Window, pause and backlog | 10 |
| `timing` | `Clock` | The time and the timers | 8 |
| `outcome` | `Outcome` | A result or an error, and its rank | 6 |

The boundaries are those of an unreleased split (b5f7457), whose code predates 60 files of fixes. So the split was repeated on the present code.

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| `Collector` keeps the phases of an attempt | A package `attempt` | Each phase uses the links and the flow, and ends the call. The package would need all that `Collector` has. |
| `linkpool.Group` chooses the owners to ask | `Collector` chooses | The choice reads each link's open requests and failures, which would all be exported. |
| Aliases for the four types that drivers name | Drivers import the components | The linter forbids those imports in the router and the client. |
| Components see a call as `pendingCall` | Methods on `Call` | A driver could call `Resume` or `HandleTimeout`. |

The simulator's full traces of seeds 1 to 150 had the same SHA-256 before and after the split.

What is still loose: a driver can call `Directory.JoinReply`, and write `Link.Node`. The tests drive the whole collector, so most tuning constants are exported.
