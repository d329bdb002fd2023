# Stray copies and backups that a restore abandoned

## Problem

One wrong start disabled healthy nodes for good, in three ways. All were reproduced with real processes on the first release.

| Start | Effect |
|---|---|
| A copy of a node at another address, such as its original directory on the administrator's machine | It fenced the real node, which exited 78 on every later start. The error advised deleting the good disk. |
| After `restore --all`, one node from a later backup than the restore used | Its vector named incarnations that the rollback had erased. It told its four peers that they were superseded. |
| The same, with registry entries in that backup | Every node that heard from it held on a split view. |

## Stray copies

| Option | Verdict |
|---|---|
| Keep "the last start wins", and add a command that clears the superseded mark | Rejected by reasoning. The outage still happens, and the winner is useless: no merge reaches it. |
| A peer calls the address back before it accepts a reservation | Rejected by reasoning. It needs a second exchange and state at the peer. |
| Send the reservation's reply to the address, not to the connection | Chosen. It is one line, and to the safety argument it is only message loss. |

Only one copy can be reached at the address by W of the N - 1 peers, so restarts cannot make two copies alternate, and the stored
superseded mark is gone. A copy that gets no reply for a second dials its own address, and exits 78 if an active process answers.
That probe is only a diagnosis, so a network on which a node cannot reach itself does no harm.

The cost: peers must reach a node before it recovers. A replacement therefore first gives them the new address book.

## Abandoned incarnations

The first plan was to reset every disk whose restore ID is below the log's. That loses data: the journal replays old restores, so
after a rollback the log can gain a restore that a healthy, serving group never received, and its next power loss would reset
all five disks. It also left the witnesses' observations and the anchors, which hold abandoned incarnations too.

Instead the restore ID is a floor for later incarnations. All existing comparisons then order the two histories correctly, and
nothing is ever lowered. An active node that gets a restore order recovers again to pass the floor.

## Abandoned registry entries

Records are keyed by the epoch's index in the log, so a disk with a forked log is unusable and must be set aside. Nodes that
find a difference now exchange their latest registry restore and whether they are active, and `registrylog/fork.go` decides.
Only a recovering node resets itself: one message must not be able to empty an active group. It first sends its proofs, which
may exist nowhere else.

## What the simulator found

The first version failed 34 of 400 schedules, and the second 9 of 25,000. All were losses of progress.

- A forked node took the restore ID from its peers' replies, and then looked current. Only an order that names the process counts now.
- A copy that had once got a reply never probed its address again.
- "A recovering node supersedes nobody" deadlocked a group when the address returned to the older copy and only recovering peers
  knew of the fence. They now ask that copy to recover again, but never a majority (`replica/fenced.go`).
- A peer that lacked an address book answered every announcement, and so did the node with the longer log. With both the book and
  the entries lost, the two answered each other without end (1 of 40,000 schedules).

## Limits

- After a rollback of the whole mesh with no restore, a later disk's record of its peers' reports shows them their rollback, and they
  stop although that node is only recovering. That is deliberate: they have lost acknowledged records.
- Two more limits turned out to be bugs: an abandoned log that returns [during a restore](../bugs/newer-disk-during-restore.md), and
  [damage that hides a fork](../bugs/orphaned-records.md). A stray copy could also [change the registry](../bugs/stray-copy-changes-registry.md).
