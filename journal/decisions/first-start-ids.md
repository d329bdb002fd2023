# The registry log binds each group to one first start

**Problem.** A group with new disks cannot learn from silence that it is new: everybody whom it asks may have been [installed again too](../bugs/reinstalled-group-stays-trusted.md).
Three earlier fixes had each asked more nodes, or trusted fewer answers. What was missing is a way to tell, from a registry log alone, whether an epoch precedes the group's start.

**Chosen.** A random ID per first start, named by the entry that first places an open epoch on the group. An entry cannot name a value that was drawn after it, so safety needs no answer from anybody.
The questions of a first start remain, because they make a reinstalled group ask for a restore earlier, and keep a partly reinstalled one from starting anew.

Only the chosen design was built. The others fell to counterexamples on paper.

| Option | Outcome |
|---|---|
| Ask all groups, or keep asking | All may be reinstalled or down, and an answer after the first epoch says nothing. |
| A nonce in the log's first entry, which each group stores at its start | The survivors' log then forks from the new one. A restore of the new log would make the survivors set their stores aside. With a binding, the reinstalled log stays empty, and takes the old one. |
| Group 0 tells a group beforehand that it will get epochs, with no change to the log | The notice needs a linearizable read and the processes' incarnations, or a late one reaches a reinstalled group. An owner that is down misses it, and counts as lost. |
| One nonce per owner, all in the entry | It needs no agreement, but an owner that is down or replaced around the placement counts as lost. |
| The authority signs the ID in its update | Every signer of updates would have to collect IDs, and one that does not would force a restore. |
| The ID comes from seeds that new disks store | An image of a machine that waits for its first start has the seed, so a reinstallation repeats the ID. |
| New disks take the ID of any trusted owner | A disk that left during the first start, and so has no fences, passes the old ID to five reinstalled ones. The model has that trace. |
| Bind a group only when an epoch lands on it | With more groups than stripes, any later registration could wait for an unused group. |
| Bind a restored group to the restore's ID | An order that reaches some owners, or a repeated one, leaves two IDs. Incarnations already separate restores, so all of them use ID 0. |

**Agreement** needs no new message. The ID is a hash of the vector of reserved incarnations, which only grows, and every reply must show the same one.
If a restart leaves too few owners with an ID to pass it on, the others ask those to recover again, and all six derive a new one.

**A wrong guess:** that a registration as restored could bind a group like any other. A restore of group 0 would then make every unused group stale while it waits for them.

**Costs.**

- The first registration, and the first after an activation, takes one more round trip, and needs a running majority of each new group. Before, it sufficed that the group had started once.
- A bound group that has no epoch yet, and loses too many disks, needs a restore. Before, it could start anew if it had lost all.
- Entries with bindings have format version 4, and up to 11 bytes more per group. The peer protocol has version 11, and the stored recovery state version 2.
- Registry snapshots have version 9, so each node replays its log once at the upgrade.
- A group without an epoch needs all of its owners at the upgrade, and a restore order that reaches half of a group must be repeated. [Both](../bugs/reinstalled-group-gets-reserved-id.md) keep ID 0 from reinstalled groups.
- A vote has one more comparison with the group's row in the registry.

**Checks.** The quorum model lets every first start succeed, and finds no second digest in 2,384,636 states of six owners. Each of its three weakened rules has a counterexample.
The simulator writes stores of earlier releases by converting current ones, which is valid only without an ID, so a quarter of its random meshes now start without one.
No violation was found in 16,000 new schedules with reinstalled groups, or in 6,500 of the other kinds. The new rule hid two mutants of older rules, whose tests or edits were widened.
