# Rollbacks that the mesh does not notice

Models that tested the documented limits found these cases, and another tried to close them. Each argument gives two histories in which every node that takes part has the same
state and gets the same messages. A node must then act alike in both. If one history obliges it to decide and the other to hold, no fix exists.

"Must decide" comes from the promises of availability, so the rows differ in strength:

| Case | Status |
|---|---|
| All machines, before witnesses, the cold start, and the holds below | Impossible for the nodes, short of never starting unattended. |
| An unwitnessed period | Impossible while a group decides without its witnesses, and a mesh starts unattended after a power loss. A lease was built, and failed. |
| A memory snapshot with reverted clocks and no signal | Impossible while any three owners that a client reaches decide, whatever their clocks show. A lease was built, and failed. |

| Test in `open/` | History in which the mesh must decide | History with a second digest |
|---|---|---|
| `rollback_of_all_machines` | The mesh stops, is imaged, and starts. | It stops, is imaged, starts, accepts, returns to the images, and starts. |
| `rollback_to_before_witnesses` | A mesh of one group stops and starts. | It stops, is imaged, gains witnesses, accepts, and returns to the images while the witnesses are down. |
| `rollback_of_unwitnessed_period` | The witnesses stop, and their group then loses power. All start. | The witnesses stop, and the group is imaged at that same moment, accepts, and returns to the images. All start. |
| `memory_snapshot_without_signal` | From time T, nodes 0 and 1 are cut off. Nodes 3 and 4, cut off so far, return. | Node 2 is saved at T, accepts with nodes 0 and 1, and is reverted to T. The same partition follows. |
| `cold_start_needs_every_node` | Node 4 dies in a power loss, and four intact disks start. | Nodes 2, 3 and 4 accept alone. Node 4 dies, and nodes 2 and 3 return to earlier images, within the bound on stale disks. |

The last row is the reverse case: the mesh holds, because to decide would break P1 inside the fault model. Anchors do not help, since images include them, and reports do not, since they follow the acknowledgement.

Apart from clocks, only memory outside the rolled-back machines separates the histories. That is an `anchorPath` on another volume, a hypervisor's signal, or a [running client](../bugs/rollback-alarm-cleared.md).

## Making the second history impossible

**Before witnesses.** Whatever `topology activate` records, the images lack it. They can be older than the command by any time, and an acceptance before it is lost in the same way.

**A memory snapshot.** [The guarantees](../../docs/guarantees.md#availability) say that three owners decide if a client reaches them, even if they do not reach one another, and that clocks may be wrong by any amount.
So let no owner reach another. Nodes 0, 1 and 2 must accept one client's digest. Node 2 is reverted, and a second client asks nodes 2, 3 and 4. No message of the first request has reached that client or nodes 3 and 4,
and node 2 has forgotten it. All four have the same state as if the first request had never been made and node 2's clock were slow, and in that history they must accept. A fix must therefore
give up one of those promises: with four of five votes a group stops when two nodes are down, and the other choices make an owner's vote depend on its peers or on their clocks.

A lease was built: owners sent heartbeats four times a second, and one that had heard no majority for 1.5 s recovered as after a pause, which needs three active peers.

- The script passed 3 of 3 runs, because it cuts nodes 3 and 4 off for 2 s. With 0.5 s, 3 of 3 runs gave a second digest. To close that, each vote would have to wait for a fourth owner or for the end of its lease, which P6 excludes.
- Twelve simulator tests failed, among them `TestRefusalFirstSpreadsItsConflicts` and `TestOppositeOrdersGiveOneProof`.
- By its rule, a short network outage becomes a cold start. That needs all five nodes, so a group with one node down would not return.

So it was not kept.

**An unwitnessed period.** Group 0's witnesses fail at time T, when the group's machines are imaged. The group must accept, because it decides whatever other groups do. It cannot store that anywhere
but on its own machines: a mesh of two groups has no others, and the client may exit. After the rollback, every disk is as a power loss of the whole mesh at T would have left it, and
[that mesh must start without a restore](../../docs/operations.md#failures). A note on the group's disks that the witnesses are down does not help, because the images can precede it.
A fix must therefore stop a group whose witnesses are down, or ask for a restore after every power loss.

A group could vote only while its witnesses answer. This was built: an owner served only if three witnesses had answered within 1 s.

- The script still gave a second digest, because its acceptance falls within the lease. Any lease has that window. Only a witness's sync inside every decision has none.
- Six simulator tests of the promises failed, among them `TestEvidenceIsPendingWhileAnAffectedGroupIsUnreachable` and `TestClientCarriesAConflictWhileTheRegistryGroupIsDown`.
  They require that a group decides while its witnesses are down. With the lease, the loss of three nodes stops two groups, and the loss of group 0 stops the last one.

So it was not kept.

## The peers' clocks

A model that reviewed this page found that the two histories of a memory snapshot do not have the same messages. The reverted machine's clocks lag its peers' by the snapshot's age, and gossip has
the sender's time. The harmless twin is a pause with frozen clocks, which already counts as a restart if it exceeds 2 s. So with correct clocks and connected peers, the argument holds only for younger snapshots.

Two uses of that were considered, and neither was built:

- **The node recovers when its peers' clocks jump ahead.** That is safe, but no guarantee: a direct vote needs no message from a peer, so a client can collect it first, or while the node hears no peer.
  It would help only where the node reaches peers that lack its later reports. Delayed gossip, or a step of two peers' clocks, would restart the whole group.
- **A vote has its owner's time, and the client rejects votes that are over 2 s apart.** That acts before the vote counts. But decisions would then depend on synchronized clocks,
  which no promise requires today: one wrong clock and two stopped nodes would stop the group.

## Holds that must stay

| Test | History in which a hold is needless | History in which it prevents a second digest |
|---|---|---|
| `SavedMachinesForceARestore` | Three machines are saved, and loaded later. Their peers hear nothing meanwhile. | They are saved, accept behind a partition, and are reverted. The generation counter changes alike. |
| `BackupWithMoreBootsForcesARestore` | A copy of an image is booted twice. The group starts once from its own disks, which equal the image. One node gets the copy's disk. | The group starts twice and accepts. It returns to the image and starts once. One node gets its latest disk back. |
| `rehearsed_addition_spreads_address_book` | See [its entry](../bugs/rehearsed-group-holds-mesh.md). | |

The hold costs a restore, and the alternative costs a second digest, so the hold stays.
