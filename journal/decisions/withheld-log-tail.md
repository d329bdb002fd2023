# Withholding the log tail of an earlier release

**Problem.** a884166 kept the registry entries behind a salvage's gap. A restore then overwrote the first of them, and the next start replayed the rest.
Those entries have no predecessor's hash, and a prune erases their order on the disk. The first fix replayed them, and waited for a majority with the same log. That left two faults:

- Three such stores confirmed each other's abandoned entries.
- One such store forked from a group 0 that went on logging, and the only remedy was to empty it ([the bug](../bugs/entry-after-tail-blocks-restore.md)).

Both come from replaying first, because the registry's state cannot be rewound.

| Option | Outcome |
|---|---|
| Cut the log after the last restore, and mark the disk stale | Not built. A store that has written 1 TiB looks salvaged, so the upgrade of a busy mesh would force a restore. |
| Replay, and restart the verifier with a shorter log after a fork | Not built. It needs a stored marker and a new kind of restart. |
| Set the store aside at a fork | Not built as the rule. Its records would leave the group, though they are usually right. |
| Withhold the entries, and append them once they are confirmed | Chosen. |

The log that a node shows is then always a prefix of the real one, so it cannot fork. While entries are withheld the disk is not trusted, because it may have acknowledged them.
One node without such a tail confirms them, as do all owners together. If the real log differs, the tail counts as lost in a salvage: its proofs are passed on,
and the store is set aside only if it has records under an epoch ID that now means another epoch.

A wrong guess: that only the entries need withholding. The Paxos register follows the log's size, so it would have dropped its accepted value. It is withheld with them.

**Cost.** If all stores of a group look salvaged, the start needs every owner. If their tails differ too, and no other node has the longest, the group needs a restore.
If every owner had the same abandoned tail, it became the log, until [the Paxos registers replaced that rule](../bugs/unanimous-abandoned-tail.md).
