# A stray copy changed the real mesh's registry (ROLLBACK-1)

**Found by** the tester `leads`, a model, with `leads/stray_copy_spreads_rehearsed_restore.py`.

**Symptom.** One node of a rehearsal started at another address. The real nodes pulled its registry entries, and then accepted its test keys or
were sealed. If they were restarting, all of them set their stores aside.

**Cause.** Only recovery replies were tied to a node's address. Entries, forks, address books and observations were taken from any connection with a node's key.

**Fix.** `protocol/links.go` holds every message of an accepted link until that link returns a nonce that was sent to the node's address.
An unverified link only gets the replies that let a surplus copy exit.

| Option | Verdict |
|---|---|
| Treat pushed entries as hints, and pull them from the address | Rejected by reasoning. Each hop of gossip gains a round trip, and each kind of message needs a rule of its own. |
| Take an address book from a node that it moves, if that node answers at its new address | Rejected by reasoning. A rehearsed `topology replace` passes this check, and revokes the real node. |
| Verify each link once | Chosen. To the safety argument it is only a delay. |

The simulator then found a node with an empty disk whose configured address book had only former addresses of its peers (1 of 2,000 schedules).
It could verify nobody. A node therefore keeps each address book beside `data/`, and not only the first of an authority generation.

**Cost.** The first message on a link waits for a connection in the other direction and one round trip, and a node that cannot be dialed is not heard.
A replacement no longer brings its own address. If `topology replace` reached no node, `topology activate` must follow, as its warning already said.
The simulator's operator does that now, only for a node that no peer at a known address can inform.

**Tests.** `TestRehearsedCopyChangesNoRunningNode`, `TestRehearsedCopySetsNoRecoveringStoreAside`, diverged stray copies in the random schedules,
and the mutant "messages from a copy at any address".

**Nodes beyond the address book.** The first version ignored them. A group 0 on machine images from before `topology add` then never heard from its
witnesses. `registrylog/unverified.go` now adopts the address book of such a node once it has sent a report, which only an active node does. If a majority of
such a group runs without being active, the node holds, [unless their logs are empty](rehearsed-group-holds-mesh.md).
Tests: `TestOnlyActiveUnlistedNodeBringsAddressBook`, `TestNodeHoldsWhileMajorityOfUnlistedGroupRuns`.

**Limits.** A rehearsal's disk that starts at the real node's address is that node. A node that a rehearsal added, and that is still active when
its network joins the real one, looks exactly like a forgotten witness.
