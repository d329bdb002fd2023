# A silent revert hid records behind the peers' cursors

**Found by** the simulator at 241d3fd: seed 96119699, groups of six. Two owners' records still differed 30 s after the faults.

**Cause.** An owner returned to a memory snapshot with no signal, so it kept its boot ID and reused log positions. The answers to its lower reports were lost, and its log then outgrew the old ones.
Its peers' cursors, at 6,064, lay beyond records that it had written since, so no copy read those. Its restart changed nothing.
The fault model says that a recovery ends the fault. By reading, a later recovery of a peer could thus miss an acknowledged record beside only one other silent owner.

| Option | Outcome |
|---|---|
| Exempt the silent owner from the check | Rejected: the fault would never end. |
| A chained hash in each cursor | Not built. The store has a hash only for its end, so each report would need a stored marker. |
| The peer sums the summaries that it scans | Not built. A prune changes the sum, and each false alarm compares a whole log. |
| The peer rewinds its cursor at a lower report | Not built. That report may be lost, and may already be beyond the snapshot. |
| The source remembers how far it has served each peer | Chosen. |

**Fix.** A snapshot's `served` is at most its log's end, so a cursor from the erased writes exceeds it. In the same boot that proves a revert: the node stops, and its disk is stale.
Limiting the cursor instead would fail if the reply were lost, because the repeated request would then look served.
For an earlier boot the value no longer changes, so it limits the cursor. It is saved every 250 ms, so a crash repeats at most that much of a peer's scans.

A node that notices a revert still voids all cursors, because a peer's refill names positions in its log too (`TestResumedSourceOfARefillCopiesTheRefill`).
The list of boots moved to its own key, so the periodic write no longer grows with the number of starts.

**Tests.** `TestPeersCopyTheRecordsAtPositionsThatASilentRevertReused`, with and without a restart, and a mutant for each half.
