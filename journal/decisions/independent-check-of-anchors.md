# Independent check of the anchors and the new recovery

The tester is a model that wrote none of the product's code. It listed the promises, read the new storage, recovery and restore code,
and recorded clients' requests while real processes failed. No run gave a second digest or another wrong answer.
Seven bugs were found and fixed. One lost acceptances, one deleted journals, and five of the seven made a group ask for a needless restore.

## Promises

| Source | Promise | Checked by |
|---|---|---|
| Brief, P1 | At most one digest per key is accepted, and it is durable at a majority. | Racing and later conflicts; power cuts that drop unsynced writes |
| Brief, P2 | No acceptance without a majority. | Each acceptance against the owners' downtimes |
| Brief, P3 | A signer that was shown as quarantined never counts again, in any committee. | Every signer is in two committees |
| Brief, P4 | The same evidence gives the same verdict and weight everywhere. | One certificate at every node and the gateway, after the faults |
| Brief, P5 | An old, empty or corrupt disk forgets nothing. With a stale majority the group holds, and `resume` does not override that. | Every accepted key is read back; readiness during a rollback |
| Brief, P8 | Clones count once. | The weight is recomputed |
| Guarantees | A refusal lists every earlier acceptance. A sealed key accepts nothing. No honest quorum is refused, and no honest signer accused. | A member that has not signed the key signs another digest, also during faults |
| Guarantees, Equivocation | Two decided, conflicting statements become stored evidence, also for a sealed key, and stored evidence stays. | The final list |
| Guarantees | With declared anchors a group decides again, unattended, after a power loss with a dead site, or a restart or pause while a site is down. | Readiness within 25 s; the driver logs any wait over 5 s |
| Rollbacks | One silent owner of six is harmless. | `data/` and the journal's bytes are reverted in place |
| Rollbacks, Storage | Putting the latest directories back needs no command. One damaged sector of the journal loses nothing. | Faults below |
| Operations | The node moves its journal when the setting changes. Undeclared groups hold until `resume` or `restore`, and say so. | Faults below; the operator's walk |
| Storage | The upgrade keeps everything, and can be killed at any point. | Meshes of e26886b under load |
| Failures | A full disk needs only free space. A restore keeps all surviving records and proofs, and can be repeated. | Faults below; interrupted restores |

The tester's checker leaves P6, P7 and receipts to `test/audit`. Nothing here covers P9, partitions outside `test/audit` and `chaos`,
hypervisors' signals, systemd, containers, prunes at scale, or data of the first two releases.

## Method

The driver and checker are about 350 lines of Python that use only the binary and JSON, half of the calls through a gateway. They are not kept.
The mesh comes from `init --hosts` on loopback addresses, over three sites. Each site has two ext4 images, one for `data/` and one for the anchors.
A power cut shuts those file systems down without a flush. The checker does fire: after each restore from old disks it reported the rolled-back acceptances.

Each fault is a pair: a power cut with a dead site, or during `resume`, a refill, a move of the anchor directory, a first start or the thaw of a frozen volume;
a full volume or a pause with a dead site; a rolled-back majority or unmounted volumes that are then put back; a damaged sector in every journal;
directories deleted under a running node. Conflicts are sent up to 30 ms before many cuts.

## Runs

The machine was shared, with a load average of 30 to 380 on 32 CPUs, so no time here is a benchmark.

| Commit | Run | Faults | Requests | Violations |
|---|---|---|---|---|
| d29d33e | 6 nodes, declared | 24 | 8,249 | 0 |
| d29d33e | 10 nodes in fives, undeclared | 10 | 3,417 | 0 |
| 9e7f073 | 6 nodes, declared, only unmounted volumes | 12 | 1,040 | 0 |
| 9e7f073 | 6 nodes, declared, beside `load --audit` at 1,500 a second | 14 | 3,462, and 322,594 of `load` | 0 |
| 9c6d2ab | 12 nodes in sixes, declared; undeclared | 20; 17 | 4,035; 4,186 | 0 |
| 9c6d2ab | 5 nodes, declared; 10 in fives, undeclared | 19; 20 | 5,664; 5,925 | 0 |
| d29d33e | The operator's walk, with both settings: installation, lost site, replacement, rolling restart, machines from images, restore | | 3,749 | 0 |
| d29d33e; efaef4f | Upgrades from e26886b: clean, after a power cut, with a dead site, cut four times, with a rollback before or after | 4; 3 upgrades | | Bug 3; 0 |
| 198d3eb | First starts that were cut three times; restores that were killed up to twice | 16; 5 meshes | | 0 |
| 198d3eb | `test/audit`: sixes, declared; fives, undeclared | | 16,863; 21,950 events | 0 |
| 198d3eb | `chaos`: sixes, declared; fives, undeclared | | 37,086; 57,196 | Bug 6; 0 |
| 31948af | `test/audit`: sixes, undeclared; fives, declared | | 15,231; 17,625 events | 0 |
| 31948af | `chaos`: sixes with the seed that had failed; fives | | 57,182; 19,826 | 0 |
| b8ab1e8 | 12 nodes in sixes, declared, after the last fix | 13 | 4,606 | 0 |
| a176990; 414a00e | With the quorum for key changes: revocations, replacements and rotations with power cuts, also from an old `admin/`. No revoked machine became ready. | 6; 11 changes | 1,241; 3,525 | 0 |
| 414a00e | With the allow list: 12 nodes, declared; an upgrade with two nodes down, then a replacement and a rotation | 12 | 3,430; 1,609 | 0 |

After a rollback or loss of all disks, "0" excludes the records that no disk had. Those keys were sealed, and answered with `historyIncomplete`.

## Findings

Random pairs of faults found nothing. Six bugs came from reading the code and asking what an operator does next, and one from `chaos`.

| | Trigger | Effect | Cause |
|---|---|---|---|
| 1 | After a power loss the anchor volumes are not mounted. The operator mounts them under the running nodes, or restarts the nodes first. | A restore, which lost 30 of 30 acceptances although their journals were intact | The interim records went to `data/`, which then no longer matched the real journal. |
| 2 | A move of the anchor directory fails at a read-only source, is undone, and is retried later. | The only journals and the newer `received-updates/` were deleted; a restore | The retry trusted the earlier copy. |
| 3 | The upgrade's first start is on an empty or old `data/`, and the latest is put back. | A restore | A store counted as upgraded only beside no journal. |
| 4 | The anchor directory is the node's directory, and the setting changes. | The key, the configuration and `data/` were moved away | The move took every file. |
| 5 | The target of a move has an unrelated file. | The move was skipped, and all nodes asked for a restore | Any file counted as a journal. |
| 6 | A group holds on an empty or old `data/`, pulls a large registry over 2 s later, and gets its latest `data/` back. | A restore; e26886b recovered | The entries overwrote the interim journal's only copy of the recovery's state. |
| 7 | A node retries its start on a full volume. | Its journal grew from 0.94 to 1.74 MB in 110 s. By reading, it passes the 1 GiB limit after 36 h, and is then known stale. | Each attempt writes a frame before the manifest fails. |

The tester's scripts for 1 to 5 pass from 9e7f073, that for 6 from 9c6d2ab, and that for 7 at b8ab1e8. In `test/reproductions/storage/`, `directory_returns_after_wrong_start.py` has 1 and 6,
and `anchor_move_is_retried.py` has 2. Both fail at d29d33e. The first attempt to reproduce 6 passed, because a journal that fills within 2 s grows instead of wrapping.

## Are the project's tools still sharp?

Their diffs remove no check. They were also run on 198d3eb with one rule broken:

| Mutant | `test/audit` | `chaos`, 12 nodes, 8 s |
|---|---|---|
| A missing or mismatching journal counts as matching | Caught, with a second digest | Caught with seeds 13 and 22; missed with 1, 4 and 21 |
| The start drops the journal's commits, and ignores reports | Caught | Did not end within 150 s |
| Stale owners count in a recovery | Caught | Not run |
| An unvouched disk is trusted | Not run: it runs `resume` all the time | Caught with seed 8 |

Seeds 1 and 21 roll back only one group, whose witnesses reveal that without the anchor. In seed 4, a later fence revealed group 0's rollback; why group 1 held was not traced.
