# The simulator runs the operator's commands

## Problem

The simulator ran the nodes' side of a restore and of a membership change, and restated the commands' side. Its restore had no journal, chose IDs by a counter,
approved every log, and sealed the groups that the test named. No bug in `restore`, `membership`, `admin` or `meshclient` could fail a schedule.

## Options

| Option | Result |
|---|---|
| Rewrite the commands as state machines | Not attempted. It rewrites about 6,800 lines whose output and files must not change. |
| Share pure functions: the restore ID, the seal, the next address book | Rejected from reading. The order of the steps, the waits and the reruns would stay untested. |
| Pass a clock and a sequential caller to the commands | Rejected from reading. Hedged calls, surveys and background statements would each get a second implementation. |
| Run the unchanged commands in a `testing/synctest` bubble | Chosen. No line of those packages changed. |

[The earlier claim](admin-packages.md) that a seed cannot replay commands with goroutines, timers and files was wrong.

## Design

`commandHost` creates a real mesh directory with `meshdirectory.Init`, and is the commands' `http.RoundTripper`. It keeps the bubble's clock equal to the simulator's.
The mesh runs only while every goroutine of the command is blocked, and takes simultaneous requests in the order of their endpoints. Requests and responses are delayed, lost and reset like other messages.
A node's status comes from `verifierstatus`, which moved out of the server for this.

`TestSchedulesWithProductionCommands` has seven kinds of schedule, with random faults before and after the command:

| Commands | During the command |
|---|---|
| `restore --all`, after a visible or a silent rollback | Random faults, an interruption and a rerun |
| `topology grow` | The same, with requests |
| `identity revoke`, `topology replace` | For the revocation: no gossip, lost calls, stopped owners, an interruption and a rerun |
| `topology drain`, `topology retire`, and perhaps `restore --all` from before them | No fault |
| `restore` of the group that waits | No fault |
| `resume` | No fault |
| `topology add`, `topology activate` | No fault |

All of them register epochs with `registry apply`. Only the commands change or publish the address book in these schedules.

## Results

- 200 seeds of each kind pass. They found no bug in the product.
- For 30 seeds of each kind, two runs had equal numbers of events and of trace lines. The traces differ in the hashes of generated keys.
- Four mutants in `restore`, `admin`, `membership` and `meshclient` are killed.
- A schedule takes about 0.15 s of one core in a memory file system, against 0.09 s for an ordinary one. It also syncs files, so `-schedules N` runs N/50 of each kind.
- The build of a mutant of `recovery` takes 11.7 instead of 10.1 CPU seconds, and one of `registry` 19.3 instead of 13.1, on a loaded machine.

## What failed

- The first schedules repeated an erased key with another digest. An abandoned disk then rightly quarantined its signers, which the rolled-back checker could not explain. They now repeat the same digest.
- A growth that waits for no step violated nothing in four seeds. The host now checks that the command has found every node ready at a step before it publishes the next one.
- In one seed of 200, a retired group's machines started again after a restore from before the retirement, and recovered among themselves with the abandoned log before a peer told them.
  That log has all of their epochs pruned. No restore reaches those machines, so that schedule now erases them.

## What is still restated

- **Directed scenarios and the other schedules** keep their helpers, because they put faults between an order and its seal, or sign what no command would:
  `orderRestore`, `approveLogs`, `restoreGroup`, `resumeGroup`, `driveGrowth`, `revokeKeys`, `replaceKeys`, `moveNode`, `retireGroups` and `applyUpdate`.
  The faults around a production command still use `resumeGroup`, `restoreGroup` and `applyUpdate`.
- **`commitAddressBook`** repeats a restated change until a majority of group 0 has it, as the command does. It is off in the new schedules.
  One step did repair address books: after a retirement, the operator copied the book to every remaining machine. It is deleted, together with the restated restore that needed it.
- **The admin handlers** of `node` are restated by `adminService`, without TLS and the checks of callers. It serves no `received-updates/` and no registry snapshot.
- **Not simulated:** a second admin directory with its merges, the key commands, and the command line.

## Size

The goal of fewer lines stays missed. `deadcode`, a search for unused names and `duplicates` find nothing to delete in these four packages.

| Lines without tests | e26886b | Now |
|---|---|---|
| `admin`, with `meshclient`, `journal`, `membership`, `keys`, `restore`, `retention` and `reports` | 7,943 | 10,997 |
| `registrylog`, with `barrier`, `membership`, `paxos` and `proofpool` | 3,877 | 4,501 |
