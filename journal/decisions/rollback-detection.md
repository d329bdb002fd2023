# Detecting wrong disks and rollbacks

## Problem

Scripts that repeated operators' mistakes on the first release, with default settings, gave wrong answers:

- A new mesh on an earlier mesh's `data/` accepted five digests for one key. The store remembered a pruned range for epoch ID 0, and the new mesh reused that ID.
- One node on another group's disk superseded its four healthy peers.
- A second digest was accepted after a rollback of the single-group mesh, of three disks while the other two nodes were stopped, of a group
  whose witnesses were stopped, and to before `topology activate`.
- One process that was reverted to a memory snapshot voted twice.

## Identity

| Option | Verdict |
|---|---|
| In the manifest | A salvage rebuilds the manifest, and the simulator has none. |
| A file in `data/` | A partial copy can pair it with another store's files. |
| A record in the log, written at each start | Chosen. It travels with the records, and every start adds a copy that a salvage may find. |
| Also stamped by `init` | Not built. A never-started store is byte for byte as dangerous on its own node, and there the anchor and the witnesses must catch it anyway. |

A store without the record is checked by content. Each check alone rejects a store in `TestForeignDiskIsRejected`. The useful surprise was that
the random half of an incarnation names one start of one node: the slot at which a disk has fenced its own incarnation is its slot, and an observation
that equals a fenced incarnation names its group. That identifies a store with no record at all.

## Anchor

Cost on the development machine, three runs of `go test ./internal/node/anchor -bench .` while other work ran:

| Update | ns |
|---|--:|
| Store into a shared mapping, with the checksum and the fault guard | 61, 91, 93 |
| `pwrite` of the same 68 bytes | 1,343, 1,356, 1,407 |
| Check that nobody else changed it, once per batch of events | 17, 21, 28 |

A synced anchor was not built: it would add a second fsync to every commit. Unsynced, it can only lag, and a lagging anchor gives no alarm.
The mapping's price is SIGBUS on truncation or a failing disk, which `debug.SetPanicOnFault` turns into an ordinary storage failure.

The anchor enters recovery as one more observation of the node itself. The existing rules then mark the disk stale, tell the peers and
choose a higher incarnation, so recovery has no case for it. Two orderings matter, and each has a mutant: the anchor must not name a new incarnation before
the activation record is durable, and it must precede the acknowledgements of its sync. It follows only writes that can be acknowledged, so an idle node does not dirty it.

A foreign anchor stops the node instead of being overwritten. Overwriting would silently remove another node's protection when two nodes are given one path.

## Witnesses

An old disk has an old registry log and so asks the wrong group. Requiring every group in the address book would block cold starts on a group that was added
but never started. Instead each answer carries the witness's group count, and a group that is only in the address book gets one second. Requiring the previous
witnesses forever would make every added group depend on group 0, so they are needed only until the new ones have a report from each owner.

## Memory snapshots

The plan was to compare a returned report with the node's current position. That fails under load: the resumed node accepts a few merges, and its position passes
the report before any witness answers. The node now compares with the last report that it remembers sending, which reordering cannot exceed either, and delays new
reports for at most a second after a peer reconnects, until three witnesses have answered. `TestWritesDoNotHideMemorySnapshot` fails without the delay.

A returned report with a higher incarnation has two explanations: another copy runs, or the whole group was reverted to before a restart. Restarting at once could supersede a
legitimate copy, and exiting could leave a group down after a restore. The node restarts only if W - 1 peers say that they have not fenced it.

The generation counter and the anchor are read once per batch, after its events have arrived, not per commit. Reads and repeated certificates are answered without a commit.
A changed generation marks the disk stale although it may have lost nothing, because after a revert of every machine the counter is the only evidence.
The counter was tested against a file with the kernel's page layout, not under a hypervisor.

Rejected without building: holding all votes after each reconnection until the witnesses answer. It closes the last interval only if a snapshot always breaks
connections, and it makes a group unavailable whenever the next group is.

## Simulating a snapshot

Replaying a process's inputs is impossible, because its events are closures. A deep copy breaks the closures and interior pointers inside the verifier.
The simulator instead walks the verifier's objects by reflection while it is idle, and later writes their bytes back in place.
