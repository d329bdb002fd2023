# Porting the reproductions of restores, storage and topology

[The harness and the other directories](ported-reproductions.md) have their own entry. A model that wrote none of the redesign ported these.

## Problem

All scripts in `restore/`, `storage/` and `topology/` passed at e26886b. After the redesign, many failed in their set-up, and some passed without their fault:

| Script | Why it missed its fault |
|---|---|
| `salvage_forgotten_with_journal`, `deleted_marker_is_not_restored`, `uncopied_proof_is_lost`, `interrupted_enrollment_blocks_restore` | A glob for a moved or deleted file matched nothing. |
| `full_node_volume_blocks_prune`, `stray_copy_marks_disk_stale` | The anchor was no longer in the volume or in the copy. |
| `first_group_rollback_before_add`, `first_group_rollback_with_slow_witnesses`, `rollback_with_retired_witnesses` | The journal completed the images, so nothing was rolled back. They now require the hold. |
| `dry_run_hides_proofs_from_journal` | A declared anchor kept the proofs that the script means to lose. |
| The scripts of `anchorPath` | That setting only locates an earlier release's file. |

## Decisions

**A rollback of machines runs in up to three variants** (`run_rollback_variants`): declared, undeclared, and undeclared with a false `resume`. Each requires the hold first.
The third restores the unnoticed rollback that these scripts were written for. With it alone, no script would test `restore` on a group that holds; without it, none would test the journal's alarms.

**`--confirm-log` is passed only where the updates are real.** Scripts with a rehearsal's files never pass it.

**Disk faults now also hit the journal.** Five scripts run a group of six. Each requires that it returns with no command, that no disk is distrusted, and that every acceptance is still recorded.

| Script | Fault | Acceptances checked in one run |
|---|---|---|
| `power_loss_under_load` | 10 power losses of both volumes, half of them during a start, on ext4 and on XFS | 1,783 |
| `failed_journal_write` | The device fails every write to all six journals, three times | 245 |
| `full_anchor_volume` | A full anchor volume, under load and at a start | 1,856 |
| `frozen_volumes` | Frozen anchors, then frozen `data/`, then a power loss | 2,242 |
| `unreadable_anchor_blocks_start` | On all six nodes, one copy of the header or of the newest acceptance is unreadable | 4 |

They found no bug in the journal. As a control, the first four ran against a build whose commits are buffered and never synced, and none passed.
Their power loss discards the page cache, but not a device's write cache.

## Bugs found

| Bug | Cause | Fix and test |
|---|---|---|
| `topology retire` panicked if most, but not all, owners of the group answered (`concurrent_commands_write_stale_state`). | The check of transfers, which once needed all owners, read a missing status. | It skips that owner. `TestTransferCheckSkipsAnOwnerThatDoesNotAnswer` |
| After a start on a test-booted backup, the latest `data/` could not return, and the group needed a restore (`booted_backup_passes_anchor`). | A rolled-back disk forgot its fences of other owners, but kept its own. Peers stored that fence, and the real disk had never started its incarnation. | It forgets all. `TestLatestDataReturnsAfterAStartOnATestedBackup` |
| One node's rehearsed `received-updates/` made the real signers clones for good, with exit status 0 (`rehearsed_update_file_becomes_real`). e26886b stopped. | An update that only adds parents needed no confirmation. | It needs one unless a majority of group 0 has it. `TestRestoreAsksForALateParentThatOnlyAMinorityHas` |
| An older journal was copied over a running one, and `data/` then returned to the same backup: a second digest on declared anchors (`anchor_overwritten_in_place`). | The node noticed the overwrite, but kept that journal, whose name and birth time were right. Only the fence of the second bug had stopped it, by accident, so the script failed after that fix. | The node leaves an empty second journal, so the group needs a statement. `TestOverwrittenJournalVouchesForNoBackup` |

The third could also have dropped the exemption. But a real parent reaches a majority before it is chosen, and replaying it is the safe side, so that case still needs no flag.
If most archives are a rehearsal's, its parents are still replayed, as at e26886b.

Not fixed: after an upgrade of a mesh with a past restore, an emptied node said "no answer from" peers that ran and waited for `resume`. Those peers named the command, and it worked.

Not fixed, and seen once in six runs under load: all five nodes of a new mesh were killed seconds after their first start, and lost their journals. `resume` then found no waiting group,
and no second digest was accepted. The likely cause, not confirmed, is that no `data/` had its first checkpoint, so the mesh started as a new one. `rollback_just_after_acceptance` now restarts once first.

## Replaced scripts

| Before | Now | What it asserts |
|---|---|---|
| `booted_marker_overrides_intact_anchor` | `booted_backup_passes_anchor`, `booted_backup_overwrites_anchor` | The group holds. The latest `data/`, or a restore, ends that. |
| `deleted_marker_is_not_restored` | `backup_replaces_deleted_journal` | It holds until a restore. |
| `empty_anchor_discards_marker` | `truncated_journal_hides_rollback` | The same, at four lengths, and `resume` fails. |
| `lagging_marker_hides_rollback` | `rollback_just_after_acceptance` | The journal completes the snapshot. Without it, the group holds. |
| `failed_marker_rename_is_not_retried` | `failed_journal_rename` | No acceptance is lost, and a later rollback holds. |
| `frozen_marker_forces_restore` | `read_only_anchor_forces_restore` | A read-only anchor directory is named, and neither it nor 258 restarts make a disk stale. |
| `anchor_path_hides_lost_epochs` | `surviving_anchors_hide_lost_epochs` | Unchanged |
| `backup_anchor_skips_anchor_path_check`, `offline_replacement_skips_anchor_check`, `ready_peer_skips_anchor_path_check`, `replacement_drops_unknown_anchor_path` | Five cases of `replacement_drops_unknown_declaration` | A replacement without the setting is undeclared, and a later rollback holds. |
| `active_replacement_checks_anchor_path_again` | `replacement_blocks_change_of_declaration` | Each change of the setting needs only `resume`. |
| `anchor_path_flag_blocks_refill` | `declaration_of_peer_blocks_refill` | Unchanged |

These keep their names, and assert the new design:

| Script | Change |
|---|---|
| `old_anchor_after_upgrade` | Intact `data/` started by itself. It now needs `resume`, or a restore if undeclared journals were lost. |
| `upgrade_after_kill`, `upgrade_after_power_loss_forces_restore` | The upgrade needs `resume`, and no restore. |
| `resumed_prune_hides_rollback` | A locked anchor ends the start with status 2, instead of delaying it. |
| `anchor_path_overwrites_other_file` | The node starts, and changes neither that file nor one in its anchor directory. |
| `upgraded_pruned_store_has_abandoned_entries`, `remedy_confirms_abandoned_tail`, `emptied_disks_confirm_abandoned_tail`, `tail_remedy_drops_acceptance` | The salvaged node withholds its tail, and is not told to empty its disk. |
| `unused_epoch_is_named_twice` | `restore` rejects a clock that only the administrator has, so the nodes' clocks are ahead too. |
| `restore_raises_false_rollback_alarm`, `retirement_causes_false_rollback_alarm`, `received_update_on_one_node`, `replacement_loses_received_updates`, `rotation_on_old_disks_undoes_retirement` | An old or lost journal needs `--confirm-log`. |

## Scenarios that depend on true declarations and statements

| Script | e26886b | Now |
|---|---|---|
| `first_group_rollback_before_add`, `first_group_rollback_with_recovering_witnesses`, `first_group_rollback_with_slow_witnesses`, `rollback_with_retired_witnesses` | Stored reports held the group. | The anchors do. These do not run with a false `resume`. |
| `rollback_after_anchor_overwrite` | A marker revealed an anchor that was overwritten in place just before a kill. | A copied directory leaves a second journal. A declared journal that is overwritten in place, before its node notices, is a false declaration. |
| `anchor_overwritten_in_place`, `backup_replaces_deleted_journal`, `booted_backup_overwrites_anchor` | A marker or a rewritten anchor made the disks known stale. | The group holds, but the scripts do not require that `resume` fails. |
| `late_newer_backup_blocks_restore` | Group 1 waited for all owners. | After a false `resume` of group 1, the newer disk set its store aside, and the restore lacked its three acceptances. |
| `machine_rollback_loses_evidence` | A known issue | It passes on declared anchors only. |

These run only after a false `resume`, because they test what a rolled-back mesh does while it serves: `auditor_partial_restore`, `one_group_restore_clears_rollback_alarm`,
`rerun_drops_reuse_warning`, `resolved_update_blocks_other_copy` and `status_misses_lost_proofs`. Each first requires the hold.
