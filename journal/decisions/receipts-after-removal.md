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
The key generation includes the lag too, because a checker also reads a time from it and takes the earlier one. The removed node's own clock is not used: a stolen key would report a late one.
Test: `TestRemovalTimeFollowsTheClocksOfMostNodes`.
