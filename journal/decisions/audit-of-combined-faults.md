# Auditing revocations and combined faults

## Problem

Neither black-box checker knew revocations of signers, session tickets, the commit thread, links that outlast a partition, the connection limit, overload control, receipts of version 2 or `explain`.
No test of real processes dropped unsynced writes either, because SIGKILL keeps the page cache. A model that had written none of that code did this check.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Revocations in CI | A phase of their own; part of the load | Part of the load, and one between each backup and its restore. That adds no waiting, and each of the three short runs revokes about 50 signers. |
| Which certificates meet a revocation | The usual 7 of 11; committees that need the signer | Both. With spare signers, a missed revocation shows only in a status. In the second driver it is a wrong acceptance. |
| A power loss | A copy of the disk's image; ext4's shutdown without a log flush | The shutdown. It is instant, and hits the running process. It needs root, so this driver is not in CI. |

## Results

No run found a violation. The nodes and the driver shared four cores of a machine with a load average of 25 to 480, so the runs say nothing about latency.

| Run | Group size, anchors | `Verify` calls |
|---|---|--:|
| The first 18 scenarios, as a prototype | Six, declared; five, undeclared | 21,757; 13,370 |
| All six pairs of overlapping revocations | Six, declared | 3,835 |
| All 22 scenarios, with overload control | Six, undeclared | 18,769, and 204,951 of `load` |
| The audit, with the one-off checks below | Six, declared; five, undeclared | 7,548; 10,746 |

The driver was checked against two defective binaries. Without the revocation's barrier it reported 135 violations. With a journal that is never synced, the groups held after the first power loss, and it reported that.
A binary that logged each resumed handshake showed that the scenarios do use tickets: the revoked identity resumed 25 sessions and got no verdict, and clients rejected the revoked node in 61 resumed handshakes.

One-off checks, which are not in the tree:

- `explain` ran directly before 328 certificates, and predicted each verdict, reason and weight. In three of them, a quarantined member had a forged and a valid signature, and the two disagreed on which is the duplicate.
  None of its 566 verdicts, there and under faults, counted a stopped signer, ignored a seal or accepted without a majority.
- All 560 receipts were valid against an export from before a restore or from the end, and `registry verify` found no lost fact between those exports.
- Six restores from before all revocations kept all of them: with old or empty disks, old anchors or an old `admin/`, for group 0 or the whole mesh.

The only defect was advice: `identity revoke` and the manual still told the operator to stop a signer with a new epoch.

## Wrong guesses

The first run reported `historyIncomplete` on nine keys that were not restored. The checker learns a key's owners from `GetRecord`, and those keys were created after the last read.
