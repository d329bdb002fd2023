# The split of `admin`, and why there is no committed chain

## Problem

`admin` had 10,551 lines in one package. `Admin` had 212 methods, and every command could reach every field. Six places copied it field by field, each with another subset.

## The split

A tool built the graph of references between files, and listed the edges against a proposed order. About 30 helpers were in the wrong file; moving them removed every cycle.

| Package | State that it owns | Lines | Methods of its main type |
|---|---|---|---|
| `meshclient` | Addresses, layout, connections | 1,960 | 51 |
| `journal` | The directory and its index | 545 | |
| `admin` | The keys, the log's source | 1,760 | 60 |
| `membership` | `--adopt` and `--without-quorum`, which every command had carried | 1,280 | 56 |
| `keys` | | 1,065 | 30 |
| `restore` | | 1,810 | 39 |
| `retention`, `reports` | | 960, 1,460 | 4, 12 |
| `backup` (moved there) | The exporter's choice of owner | 266 | |

**The goal of fewer lines was missed:** the sum is about 11,100. The growth to six owners and other new work had added about 290 before the split, and imports and package clauses cost about 250.
Joining three survey loops, two readers of `received-updates/`, the copies of `Admin` and the duplicate address book version saved about 60. `dupl` at 45 tokens finds no further clone.
The upper types embed the lower ones, so they still reach their methods; the compiler only keeps the lower ones from reaching up.

## No committed chain

A chain of versions, committed by Paxos, was to replace the merging of address books. It was to be built only if it deletes that code, and it would not:

- A change must work while group 0 is lost, or `topology replace` could not precede its restore. So a chain also has branches, and a join of two branches needs the rules of today's `Merge`.
- The released meshes can already have divergent books, and the upgrade must join those too.
- The promises no longer need it. A command reads and writes a majority of group 0, and the book lists one key per node.

What it would remove is the nodes' part: keeping and passing on the revocations of a divergent book, about 270 lines. It would add a Paxos instance, its storage and a migration.
That is an argument from reading; no chain was prototyped or model-checked.

## The simulator

It runs the nodes' side of membership and restore, and no longer has an operator who [repairs address books](../bugs/node-misses-move-of-all-peers.md). At the time of the split it restated the commands' side.
We assumed that a seed could replay the commands only as state machines. [They now run unchanged](simulated-commands.md) in some schedules.
