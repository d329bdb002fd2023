# Retiring a group

A drained group whose epochs were all pruned still had to run: it was a witness, a gossip neighbour and a party to barriers,
and clients sent it the keys of its old epochs.

## Where a retirement is recorded

| Option | Result |
|---|---|
| A new fact in the registry log | The first plan, dropped before it was built. A restore shortens the log, and the restore then needs the retired group for the barriers of its own replay. A cold start needs its witnesses before it can trust its log. `status` and `up` would need group 0. |
| A new flag in the address book | The book survives a restore and reaches recovering nodes. But peers, clients, `GetTopology` and `GetStatus` would each need the flag too. |
| A key generation that no key reaches, in the address book | Chosen. Revocation already reaches all of those, is never lowered, and makes the node exit with status 78. The registry format does not change. |

The registry answers for an entirely pruned epoch from the undrained groups, and leaves its groups out of barriers. Two cases remained.
A restored log does not know the prunes yet, so barriers skip retired groups by the book; without that, the process test's restore timed
out after 30 s. And a replayed epoch is placed anew, so `restore` drains the retired groups before it replays anything.

## Witnesses

The retired group holds the only outside memory of the group before it. A rollback of that group's machines before its first report to
the new witnesses would go unnoticed, however old the backup. None of the first three options was built.

| Option | Result |
|---|---|
| Report to the new witnesses at once, and nothing else | Leaves that window, and it stays open while the group is down. |
| Also report to group 0 while the next group is drained | Group 0 cannot be its own witness. |
| Two books, "retiring" and "retired", with a wait between | Needs a state that an interrupted command leaves behind. A mesh of one group has nobody to hand over to. |
| Copy the reports into the book | Chosen: two integers per node, address book format 3. It also works for a mesh of one group, and outlives every witness. |

A cold start must also forget the answers of witnesses that a newer book retires, or they count for their successors.

## Clients

A client can hold a placement that names a retired group. Its attempt fails, which already triggers a refresh of the addresses. The
retired nodes then have no endpoint, so the next attempt looks the epoch up again.

`GetTopology` at first omitted retired nodes. That was a mistake: the first release's Go client finds a group's owners by index in `nodes`,
so it would have sent every later group's keys to the wrong owners. The nodes now stay listed, with group 0's endpoints.

## Simulator

A wrong guess: 14 of 400 schedules reported an abandoned log after a restore. The simulated operator had replayed the drain with the same
bytes at the same index, so the log had not forked at all. It now sends the update that the command sends.
