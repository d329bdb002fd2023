# Who owns the Go client's state

`collector.Collector` had 107 methods, and each could change any field. The code that counts votes shared a package with the code that
dials, and one `owner` struct held links, backoff and flow control.

| Package | Type | Owns | Methods (exported) |
|---|---|---|--:|
| `directory` | `Directory` | Addresses, placements, the refresh schedule | 15 (13) |
| | `GroupSize` | The confirmed size of a group | 4 (2) |
| `lookup` | `Resolver` | Open lookups and their waiting calls | 15 (9) |
| | `chooser` | The links that answered last | 7 (0) |
| `linkpool` | `Pool` | Open links, the descriptor limit, request IDs | 26 (16) |
| | `Group` | One group's links, backoff and latency | 23 (17) |
| | `Link` | One connection's requests and timeouts | 9 (6) |
| | `preconnector`, `spareDialer`, `prober` | Background dials and probes | 2 each |
| `tally` | `Tally` | One attempt's votes, proofs and requests | 14 (12) |
| | `Majority`, `ProofCache` | The deciding votes; verified proofs | 2 (1), 1 (0) |
| `audit` | `Memory` | What the client remembers of a group | 8 (8) |
| | `Progress` | One audit's replies | 4 (4) |
| `flow` | `Flow` | Window, gap, pause and backlog | 15 (12) |
| | `Group` | A group's flows and busy owners | 5 (4) |
| | `AbandonedAttempts` | Window slots of ended calls | 3 (3) |
| `timing` | `Clock` | The time and the timers | 8 (8) |
| `outcome` | `Outcome` | A result or an error, and its rank | 4 (4) |
| `collector` | `attemptTable` | Open and idle attempts | 6 (0) |
| | `Collector` | Calls, and the phases of their attempts | 65 (17) |

`tally` imports no other component, so the rule that makes a verdict can be read alone. The split cost 553 lines, from 3,498 to 4,051.

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| `Collector` keeps the phases of an attempt | A package `attempt` | Each phase uses the links, the flow, the tally and the audit, and ends the call. The package would need all that `Collector` has. |
| `linkpool.Group` chooses the owners to ask | `Collector` chooses | The choice reads each link's open requests and failures, which would all be exported. |
| Aliases for the five types that drivers name | Drivers import the components | The linter can then forbid those imports. |
| A component's timer calls its own handler | All timers call `Collector` | Each timeout would need a forwarding method. |

A review found that the aliases let a driver call `Link.Send` or `Directory.JoinReply`. The five operations that change a link are now methods of `Pool`, and the
four that only a collector may apply to a directory are functions of its package. A driver can reach neither. Wrapper types would have needed a forwarding method for each query.

The burst-memory test passed without the release of the attempt map, which is smaller than its margin of 512 KiB. It now checks the table itself.

What is still loose: a driver can write `Link.Node` and the fields of `Config`, and `Majority.Votes` is read-only by comment alone.
The tests still drive the whole collector, so most tuning constants are exported, and only tests call `flow.Group.GetStatuses`.

## Evidence that nothing changed

- After each of the three steps, the simulator's full traces of seeds 1 to 300 had the same SHA-256 as before the first.
- The simulator catches all 34 mutants that edit these packages, with 200 schedules each.
- One call with five votes and no network allocates 3 objects and 400 bytes, before and after. In 11 alternating runs on a
  busy machine it took a median of 3.79 µs (3.41 to 5.21) before, and 3.85 µs (3.48 to 6.21) after.
