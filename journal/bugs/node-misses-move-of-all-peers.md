# A node missed the move of all of its peers

**Found by** the simulator (seed 45820). Testers, which are models, reproduced it with real processes in `open/node_misses_move_of_all_peers.py` and `open/node_misses_address_book.py`.

**Symptom.** While a node is stopped, `topology replace` moves all of its peers to other hosts. The node then waits indefinitely, and its status blamed its own address.
A whole group waits likewise if nodes were moved while none ran.

**Cause.** It [verifies a link](stray-copy-changes-registry.md) at the sender's address in its own book, so it hears no peer that could bring the new one.

**Why the node cannot recover alone.** Take a backup after the node has stopped, rehearse the same replacements on it, and stop the real peers. The rehearsal's nodes
then have the same keys, secrets, state and signed books as moved peers would. A rule that believes the one believes the other, and the node would spread the
rehearsal's revocations and registry to the real mesh. Only the operator can tell them apart.

Trusting only a moved peer with an empty disk was rejected too: a rehearsal's unused replacement would then revoke real nodes that start late after a power loss.

**Tried, and rejected.** a884166 needed no `republishAddressBook` in the simulator, because any link could bring a book. Without that step, 224 of 2,000 schedules fail, and the ten that the run prints make no progress.
A build in which an unverified link may bring a book that moves its sender passed both scripts, and still failed 42 of those schedules. It also let a rehearsal's replacement revoke and stop
the real node (`topology/rehearsed_replacement_revokes_real_node.py`), so the step stays.

**Partial fix.** A node that an unverified link has told of a newer book asks for `topology activate` in its status. It adopts nothing. The simulator's operator ran
that command against the last of two copies at one address, and now reaches the copy that the address leads to, as the real command does.

The request disappears 20 s after the last such announcement. At first it stayed until a restart, as a model noticed in a review (`TestNewerBookOfAnUnverifiedLinkIsForgotten`).

**Fix.** Rehearsals are now separate meshes, so a copy with the real keys is a limit, and no longer the usual way to test a backup. A node asks an unverified link for its newer book, and takes it if
the book moves that sender, leaves the node itself unchanged, and no machine that it displaces answers probes for 6 s. A copy's replacement of a running node is therefore still ignored.
The price is the case rejected above: such a copy can now displace nodes that are down.

The simulator's operator no longer looks for stranded nodes. It only does what each command does: it repeats a change until a majority of group 0 has it.

**Tests.** `TestNodeWhosePeersHaveAllMovedTakesTheirAddressBook`, `TestCopyOfTheMeshDisplacesNoRunningNode`, and both scripts, now in `topology/`.
