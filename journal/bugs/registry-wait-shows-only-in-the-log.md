# The registry waited between two values, and only the log said so

**Found by** random schedule 201765. A silently reverted proposer left two values for one ballot, and three intact but unvouched acceptors recovered.
Each stored the ballot without a value, so the registry took no entry until a restore, although no disk was stale. `status` showed a healthy mesh, and a plain `restore` selected nothing.

| Cause | Fix |
|---|---|
| Only the proposer's log had the wait. | A proposer that has every owner's promise and no value to select sets `needsRestore`. Each holder of the ballot proposes in turn, so enough owners ask for a plain `restore`. |
| An unvouched acceptor stored an unknown vote, which no later statement could undo. | It waits at the end of its recovery for `resume`, a restore order, or the entry. `resume` and `status` now see such a node beside a ready majority of group 0. |

**Why the wait is safe.** It only delays an activation. It does not delay the entry while a majority is active, because a proposer treats an unknown vote as a missing reply.

**Price.** Without an active majority, group 0 now holds its keys until the command, where it used to decide beside a stopped registry.

**Tests.** `reusedballot_test.go` and `test/operations/ambiguous_entry_test.go`, which writes the two values into stopped nodes' stores.
