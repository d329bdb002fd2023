# Backups of an earlier release skip the anchorPath check (open)

**Found** by a tester, a model, with `open/old_backup_drops_anchor_path.py`, which is expected to fail. All five nodes were replaced while none ran, on backups of `data/` that a884166 wrote with `anchorPath`. The command's warning was ignored, and a later rollback of the new machines gave a key a second digest.

**Cause.** An earlier release did not record the setting in the store, and a missing record means that it was unset.

**No fix.** Such a backup is the same as one from a mesh that never used the setting, so [the argument for empty disks](replacement-of-all-nodes-drops-anchor-path.md) applies. The manual had named only empty disks.
