# An intact disk was set aside for an entry that only it had learned

**Found by** the simulator at 241d3fd: seeds 95083123 and 95084256, groups of five.

**Cause.** A proposer learned its entry, and restarted with an unvouched anchor. Its peers take no entry from such a log, so they had to choose it again.
Lost proposals delayed that beyond the 2 s after which the node took the entry for a rehearsal's. It then refilled its whole store. Outside group 0, lost gossip does the same.

| Option | Outcome |
|---|---|
| A longer timeout | Rejected: no time bounds a partition. |
| Wait while a peer has an accepted value | Not built. It covers only group 0. |
| Never set an unvouched disk aside | Not built. A backup that has pulled a rehearsal's entry would wait for ever. |
| A majority read of group 0 | Chosen. |

**Fix.** Any majority of group 0 has a chosen entry, in a log or in a register. An unvouched disk is now set aside only after such a read shows neither.
A known-stale disk keeps the timeout, because a cold start of group 0 may need it before any acceptor is active.

**Cost.** While group 0 has no majority, such a node waits for it, for the entry or for `resume`.

**Tests.** `TestUnvouchedDiskKeepsAnEntryThat*`, `TestUnvouchedDiskWithAnEntryThatWasNeverChosenIsSetAside`, and a mutant. Both seeds pass at 241d3fd with this change.
