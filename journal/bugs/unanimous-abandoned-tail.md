# All owners confirmed one abandoned registry tail

**Found** by reading. It was the stated cost of [withholding the tail](../decisions/withheld-log-tail.md), and had no test.

**Symptom.** In the simulator, all owners started on stores that a884166 had salvaged, restored and pruned. Each log grew from the 4 chosen entries to 9, in groups of 1, 3, 5 and 6.
A group other than 0 did the same beside an intact group 0. Abandoned markers report pending evidence as stored.

**Cause.** Owners appended a tail that all of them had, because a busy mesh's stores all look salvaged. Equal damage gives equal tails, so that showed nothing.

| Option | Outcome |
|---|---|
| Delete the rule | Not built. Every restored mesh whose stores have written 1 TiB would need a restore at its upgrade. |
| Repeat the barriers of the tail's markers | Not built. An abandoned epoch would still return unsealed. |
| Read group 0's Paxos registers | Chosen. |

**Fix.** Every release stores a register with the index and the value of its last vote. A majority has voted for each chosen entry, so their registers have reached it.
A majority has also voted for the restore's entry, which overwrote their registers. Any majority thus includes a register that is later than all abandoned entries.
Owners now gossip the prefix that their register has reached, and append the longest one that a majority of group 0 has. Other groups wait for group 0's log.

A detail that would have undone it: the start after a salvage stored the register with the index of the tail's end. It now keeps the stored index.

**Result.** The chosen part of a tail is appended, and the rest holds the group until a restore. A mesh whose tails are real starts with a majority, where it needed every owner.

**Tests.** `TestOwnersWithTheSameTailConfirmOnlyItsChosenEntries`, `TestGroupWithOneAbandonedTailFollowsTheRegistryGroup`, `TestRegistersOfAMinorityConfirmNoTail`,
`TestMeshThatLooksSalvagedStartsWithoutAMinority`, two mutants, and `restore/all_owners_have_abandoned_tail.py` with the real a884166.
