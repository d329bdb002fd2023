# A vote dated after its key's removal makes a receipt invalid

**Problem.** A majority of replaced machines kept running, accepted a second digest, and `receipt verify` exited 0 for it. The check knew no revocations.

| Option | Result |
|---|---|
| Reject every vote of a revoked key | Receipts must outlive a replacement. |
| Read the time from the key generation, which is a clock reading | The first guess. It has only a node's last removal, nothing for a retired group, and a884166 used address book versions, which would read as January 2026 and void valid receipts. It remains for old files, where the reading is later than the certificate's start. |
| Record each removal's time in `revoked-nodes.json` | Chosen. A lost file makes the times later, which rejects no valid receipt. |

The first version rejected every late vote. That voids real receipts whenever a running node is revoked under load, which the black-box audit does in every run.
A tolerance for all votes would pass the original attack for its duration. So only one vote may be late, by a minute. A replacement cannot recover without
one of the other voters, who then knows of the revocation, so one old machine gives no second digest. That argument was not model-checked.

**Limit.** Machines that reach only each other, and a caller without the new file, see exactly what they saw before the removal. No protocol can tell them apart from a healthy group
without making every verdict depend on the administrator. A machine whose clock is set back can also date its vote earlier.

**Tests.** `TestReplacedMachinesThatKeepRunningSignNoValidReceipt`, `TestRevokedNodesKeepTheTimeOfEachRemoval`.

## A late clock at the administrator

A reviewer, a model, noted that such a clock voids the removed node's last real receipts. The command now adds its lag behind the median of the nodes' clocks, if as many answer as form a majority.
The key generation includes the lag too, because a checker also reads a time from it and takes the earlier one.
Test: `TestRemovalTimeFollowsTheClocksOfMostNodes`.

## A clock that is ahead at the removed node

The median does not help a node whose clock is ahead of most others', or a command with `--without-quorum`. The options were compared by argument, and only the chosen ones were built.

| Option | Result |
|---|---|
| Date votes by the group's median clock | Half of the removed machines' clocks could then date all their votes early. Existing receipts would stay invalid. |
| Date a receipt by its earliest or its median vote | One or two slow clocks among removed machines would make their receipt valid. |
| Add the node's lead to the key generation | The signed book would carry it to every copy, but a stolen key could then choose the generation. |
| Record the lead that the removed machine reports | Chosen. It is exact for a steady clock. It had been rejected because a stolen key can report any lead, but that key can also date its votes earlier, so it gains only the choice of a later date. |
| Let two other votes date one late vote | Chosen, for a machine that does not answer, as in every replacement. Their keys must be valid at the late vote's time, so one correct clock among removed machines still voids their receipt. |

The second rule passes one more case: a single removed machine with two members that have missed its revocation and whose clocks are behind. By the argument above, that gives no second digest.
Two unmeasured clocks that are ahead remain a limit. Peers hold samples of such a clock in memory, which the command [now reads](../bugs/removals-ignore-clock-samples.md).

**Tests.** `TestRemovalAllowsForAClockThatWasAhead`, `TestRemovalRecordsTheClockLeadOfTheRemovedMachine`, `TestRevocationMeasuresTheClockOfARunningNode`, `TestLimitUnreachableMachinesWithClocksAheadLoseTheirLastReceipts`.
