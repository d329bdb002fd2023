# Rollbacks that the mesh does not notice

Models that tested the documented limits found these cases, and another tried to close them. Each argument gives two histories in which every node that takes part has the same
state and gets the same messages. A node must then act alike in both. If one history obliges it to decide and the other to hold, no fix exists.

"Must decide" comes from the promises of availability, so the rows differ in strength:

| Case | Status |
|---|---|
| All machines, before witnesses, the cold start, and the holds below | Impossible for the nodes, short of never starting unattended. |
| An unwitnessed period | A trade-off. A witness's sync in each decision would close it, and stop a group whose witnesses are down. Only a lease was built. |
| A memory snapshot under 2 s old | A trade-off. Four of five votes would close it, and stop a group with two nodes down. Not built. |
| An older memory snapshot with reverted clocks | Not impossible, and not fixed: see [the peers' clocks](#the-peers-clocks). |

| Test in `open/` | History in which the mesh must decide | History with a second digest |
|---|---|---|
| `rollback_of_all_machines` | The mesh stops, is imaged, and starts. | It stops, is imaged, starts, accepts, returns to the images, and starts. |
| `rollback_to_before_witnesses` | A mesh of one group stops and starts. | It stops, is imaged, gains witnesses, accepts, and returns to the images while the witnesses are down. |
| `rollback_of_unwitnessed_period` | The witnesses stop, and their group then loses power. All start. | The witnesses stop, and the group is imaged at that same moment, accepts, and returns to the images. All start. |
| `memory_snapshot_without_signal` | From time T, nodes 0 and 1 are cut off. Nodes 3 and 4, cut off so far, return. | Node 2 is saved at T, accepts with nodes 0 and 1, and is reverted to T. The same partition follows. |
| `cold_start_needs_every_node` | Node 4 dies in a power loss, and four intact disks start. | Nodes 2, 3 and 4 accept alone. Node 4 dies, and nodes 2 and 3 return to earlier images, within the bound on stale disks. |

The last row is the reverse case: the mesh holds, because to decide would break P1 inside the fault model. Anchors do not help, since images include them, and reports do not, since they follow the acknowledgement.

Apart from clocks, only memory outside the rolled-back machines separates the histories. That is an `anchorPath` on another volume, a hypervisor's signal, or a [running client](rollback-alarm-cleared.md).

## Making the second history impossible

**Before witnesses.** Whatever `topology activate` records, the images lack it. They can be older than the command by any time, and an acceptance before it is lost in the same way.

**A memory snapshot.** The acceptance would need four of five votes, so that two of any three remember it. A group would then stop with two nodes down.

**An unwitnessed period.** A group could vote only while its witnesses answer. This was built: an owner served only if three witnesses had answered within 1 s.

- The script still gave a second digest, because its acceptance falls within the lease. Any lease has that window. Only a witness's sync inside every decision has none.
- Six simulator tests of the promises failed, among them `TestEvidenceIsPendingWhileAnAffectedGroupIsUnreachable` and `TestClientCarriesAConflictWhileTheRegistryGroupIsDown`.
  They require that a group decides while its witnesses are down. With the lease, the loss of three nodes stops two groups, and the loss of group 0 stops the last one.

So it was not kept.

## The peers' clocks

A model that reviewed this page found that the two histories of a memory snapshot do not have the same messages. The reverted machine's clocks lag its peers' by the snapshot's age, and gossip has
the sender's time. The harmless twin is a pause with frozen clocks, which already counts as a restart if it exceeds 2 s. So the argument holds only for younger snapshots.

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
| `rehearsed_addition_spreads_address_book` | See [its entry](rehearsed-group-holds-mesh.md). | |

The hold costs a restore, and the alternative costs a second digest, so the hold stays.
