# A stored restore order vouched for an abandoned log

**Found by** the tester `t-core`, a model, with `restore/damaged_disk_pulls_abandoned_log.py` and `restore/second_salvage_revives_abandoned_entry.py`.

**Symptom.** Long after a restore, one flipped bit and one old backup stopped group 0 on a split view. A flipped bit alone could stop one node.

**Cause.** A salvage cut the log before the restore's entry, or revived an abandoned version of an entry. The node kept its order's ID, so it claimed the same restore as its peers with another log.

**Fix.** A salvage erases that ID. So does any entry from a log without that restore, even when the node no longer knows the restore as pending, as on a backup from between the order and the seal.
The node then shows only the restore that its log has, and is set aside like any abandoned disk.

**Cost.** None.

**Tests.** `TestSalvageThatRevivesAnAbandonedEntryIsRefilled`, `TestBackupWithARestoreOrderThatPullsAnAbandonedLogIsRefilled`.
