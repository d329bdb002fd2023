# A node missed the move of all of its peers

**Found by** the simulator (seed 45820). Testers, which are models, reproduced it with real processes in `open/node_misses_move_of_all_peers.py` and `open/node_misses_address_book.py`.

**Symptom.** While a node is stopped, `topology replace` moves all of its peers to other hosts. The node then waits indefinitely, and its status blamed its own address.
A whole group waits likewise if nodes were moved while none ran.

**Cause.** It [verifies a link](stray-copy-changes-registry.md) at the sender's address in its own book, so it hears no peer that could bring the new one.

**Why the node cannot recover alone.** Take a backup after the node has stopped, rehearse the same replacements on it, and stop the real peers. The rehearsal's nodes
then have the same keys, secrets, state and signed books as moved peers would. A rule that believes the one believes the other, and the node would spread the
rehearsal's revocations and registry to the real mesh. Only the operator can tell them apart.

Trusting only a moved peer with an empty disk was rejected too: a rehearsal's unused replacement would then revoke real nodes that start late after a power loss.

**Partial fix.** A node that an unverified link has told of a newer book asks for `topology activate` in its status. It adopts nothing. The simulator's operator ran
that command against the last of two copies at one address, and now reaches the copy that the address leads to, as the real command does.

The request disappears 20 s after the last such announcement. At first it stayed until a restart, as a model noticed in a review (`TestNewerBookOfAnUnverifiedLinkIsForgotten`).

**Tests.** `TestNodeWhosePeersHaveAllMovedAsksForTheAddressBook`. The scripts require recovery without a command, and are still expected to fail.
