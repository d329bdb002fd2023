# Porting the reproductions to anchor directories

[The scripts of restores, storage and topology](ported-restore-and-storage-reproductions.md) have their own entry. This one has the harness and all other directories.

## Problem

At e26886b, all 407 scripts outside `open/` passed in one run, and CI ran none of them. After the redesign many failed in their set-up: the default group has six owners,
`anchor.bin` is gone, and a rolled-back mesh holds instead of starting.

Worse, some passed without their fault. They copied `data/` of a running node, killed it, and put the copy back. The journal then completed the copy, so nothing was rolled back.
`gateway_misses_after_nine_starts`, `partial_cold_start_skips_audit` and `active_owner_confirms_lost_votes` passed that way in 3 to 8 s. `frozen_data_volume` froze a volume that no commit waited for.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How does a backup become stale? | A wait for the checkpoint costs up to 12 s each time. A restart adds an incarnation, and many scripts test live images. | `checkpoint/main.go` opens and closes a killed node's store. Snapshots and rollbacks call it. |
| Which anchors? | One setting would leave half of the promise untested. | `run_with_both_anchor_settings` runs a scenario with a true declaration, and then undeclared. |
| Who runs `resume`? | An unconditional `resume` would be false after a rollback. | The harness runs it only while no rolled-back node has yet to recover. A false one is explicit: `start_with_resume`, `start_after_rollback`. |
| Open bugs that depend on timing? | Three tries, or any result | One run, which must fail. The ten that remain did so in each of three runs. |

A memory snapshot now restores the journal's name and modification time, as a virtual machine's does; the node notices an overwritten journal by that time.
As a control, `memory_snapshot_without_signal` was run once on a group of five, where it gave a second digest. On six owners it gives none.

## Replaced scripts

| Script in `clients/` | Now | Why |
|---|---|---|
| `own_recheck_displaces_latest_acceptance`, `gateway_reads_after_rollback_alarm`, `reads_after_quarantine_alarm`, `rollback_alarm_ignores_other_groups` | `gateway_holds_after_rollback` | They differed in what the gateway's audit remembered. The new script has all their verdicts before the rollback, and all their checks after it. |
| `gateway_misses_rollback_of_moved_epoch`, `reads_ignore_moved_epoch`, `renewed_placement_hides_rollback` | `moved_epoch_at_restored_group` | A group that holds registers nothing, so no epoch can move. |
| `active_owner_confirms_lost_votes` | `partial_cold_start_skips_audit` | That script now ends the partition for one node, and then for all. |

These keep their names and faults, and expect something else:

| Script | Before | Now |
|---|---|---|
| `clients/{audit_misses_start_of_earlier_release,upgrade_hides_rollback_of_added_group,gateway_misses_after_nine_starts,evidence_unavailable_after_retirement}` | The gateway's alarm | The mesh holds and names `restore`, the gateway's reads fail, and both work after the restore. |
| `recovery/late_report_after_rolling_restart`, `leads/empty_witness_hides_rollback` | Witnesses stop the group. | The group never starts. |
| `recovery/old_anchor_before_earlier_restore` | An open bug | A limit: the group holds, and decides after a restore. |
| `leads/replacement_drops_anchor_path` | `anchorPath` is kept, or a warning | `anchorDirectory` is kept. |
| `leads/reopen_panics_on_second_failure`, `reports/unreadable_anchor_blocks_start` | A fault of `anchor.bin` | The same fault of the anchor directory or the journal |
| `released_client_group_size` | A client of a884166 accepts with five nodes. | It is told to upgrade, and never accepts. |

`leads/dropped_group_stops_mesh` left `open/`, because no group waits for witnesses. New in `recovery/`: `faults_beside_dead_site`, `return_of_original` and `false_resume_for_one_owner`.

## Scenarios that depend on a true declaration or statement

Each gave no second digest at e26886b. With a false declaration, or a false `resume`, nothing stops one now.

| Scenario | What stopped it at e26886b |
|---|---|
| All machines roll back under a running gateway: the scripts in `clients/` above | The gateway's audit |
| A group returns to images from before `topology add` (`late_report_after_rolling_restart`). After a false `resume` it accepted a second digest while its witnesses ran, because it did not hear nodes beyond its address book. [It now rejects the statement](../bugs/added-witnesses-are-not-heard.md); a false declaration remains. | A hold for such nodes |
| The witnesses of a rolled-back group restart (`empty_witness_hides_rollback`). | Stored reports |
| One owner of five returns to a memory snapshot with its journal, and notices the pause (`documented/memory_snapshot_second_digest`). | A recovery needed three active peers, or all. |

Only the second was run with a false statement; the others follow from the design. `restored_cold_start_requests_restore` needs late reports as its set-up, so its images now follow `topology add`.
The scripts that call `start_after_rollback` pass even after a false `resume`.
