# Operator faults in chaos

Fifty chaos seeds passed on the first release, which a swapped disk, a stray copy, a revoked node or a rollback could break. The faults
were all inside the fault model, and no run gave the administrator's commands anything to do.

## One address book

Each machine had its own signed address book of relays, all of one version. `topology replace` and `identity revoke` publish a newer book,
which would have led around every relay.

| Option | Result |
|---|---|
| Sign a new book per machine after each command | Gossip spreads one machine's book to the others, and their traffic is then attributed to the wrong source. Not built. |
| Find a connection's process through `/proc` | One scan of all descriptors per connection. Not built. |
| A dial hook in the server | A fault hook in three production packages. Not built. |
| One host name, which each process resolves to its own loopback address | Chosen. It replaces `net.DefaultResolver` in the chaos subcommands only, and the real commands run unchanged. |

A request to a named verifier now reaches whichever of its two machines has the address, so that verifier's outage is the shorter of the two.

## Stages

A restore seals most committees, and the load is signed in advance, so the rest of a run would only collect refusals. A restore also
excuses every lost acceptance in its groups, which would hide the faults before it. A run therefore has stages with committees of their
own, and each is audited before the next rollback.

The rollback happens with no request open. Under load, a proof could become stored between the export and the kill, and the checker would
have to excuse lost evidence. Instead the audit runs against the groups while they hold, and during their restore.

The checker used to skip every answer with `sealed` and `historyIncomplete`. It now knows each command's start and end. It requires both
flags after the end, forbids them before the start, and checks the weight of a sealed refusal too.

## Direct votes

The P2 check assumed that a majority must reach one coordinator. With direct votes it raised false alarms in four of four runs: a client that
reaches both sides of a partition collects a majority. It now models the client as a machine, and a verifier as asking the owners itself, with no
forwarding. Partitions would also have stopped mattering, because each certificate reached all five owners. Half of them, and every majority
swap, now cut off the clients too.

## Memory snapshots

Reverting a process needs ptrace and code per architecture. Chaos stops the process instead, runs a copy of its machine, and then resumes
the stopped one. The copy has a later incarnation, so this does not reach a revert within one incarnation. The simulator covers that.

## Does it find them?

The same chaos code on the first release's protocol, with 10 nodes and one run per row. Six seeds with all faults also each had a violation.

| Only these faults | Broken rules |
|---|---|
| Swapped disks | `crash`, `progress` |
| Disk of another mesh | `false-readiness`, `missing-possibly-accepted`, `crash`, `progress` |
| Stray copy; replaced node | `false-readiness`, `crash`, `progress` |
| Memory snapshot | `crash`, `progress`: the superseded disk never started again |
| Revoked node | `progress` |
| Rollback of a group, and its restore | `wrong-history-incomplete` |
| Rollback of the mesh, and its restore | `false-readiness`, `lost-evidence` |
| Seals, and a rollback of the mesh that is undone | Ten rules, among them `P2`, `P3` and `ignored-seal` |

With the fixes for those in place, 5 of the first 24 seeds found a new fault. During a restore of the whole mesh, the registry group answered
majority reads before the exported evidence was imported. `ListEvidence`, and so `evidence export`, returned a short list as complete.

More kinds of fault make each one rarer: a default run now has about 1.5 power losses, where the 15 earlier kinds would give about 2.7. With direct
votes, a server without the barrier was caught in 2 of 3 seeds, and one that votes before its write is durable in only 1 of 4. Weighting the
power loss more heavily is untried.
