# A rotation before a restore undoes a retirement (open)

**Found** by a tester, a model. Group 0's disks and `admin/` returned to a backup from before a drain. After `authority rotate --discard-address-book`, `restore` failed without the retired nodes.

**Cause.** A rotation keeps a retirement only if a registry log has the drain, because a thief may have signed it. Every log was older.

**Not tried.** `received-updates/` of group 0 has the drain and the prunes.

**Test.** `open/rotation_on_old_disks_undoes_retirement.py`, expected to fail.
