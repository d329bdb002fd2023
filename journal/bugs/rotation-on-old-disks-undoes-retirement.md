# A rotation before a restore undid a retirement

**Found** by a tester, a model, with `topology/rotation_on_old_disks_undoes_retirement.py`. Group 0's disks and `admin/` returned to a backup from before a drain.
After `authority rotate --discard-address-book`, `restore` failed without the retired nodes.

**Cause.** A rotation keeps a retirement only if the registry has the drain and the prunes, because a thief may have signed it. Every log was older.

**Fix.** `admin/groupstates.go` appends to its copy of the log the entries that a majority of group 0 has in `received-updates/`, which a restore replays too.
It writes nothing to the journal, where a thief's merely received updates would get the new key's signature.

The first version passed the script, but failed a test whose retired group had held an epoch: the files have no markers, so the prune stayed pending. The copy now completes every barrier.

A lost key is the case in which the rotation must precede the restore, and an unready node answers only the key's holder. The recovery key now authorizes a temporary key
of the next generation, which signs only that claim and is never stored.

**Cost.** Such a rotation reads `received-updates/` of group 0, within one `--timeout` for each owner.

**Tests.** `TestRotationOnOldDisksKeepsARetirement`, and `TestRotationUndoesARetirementThatReceivedUpdatesDoNotSupport` for a thief's.
`TestRotationBeforeReadinessUndoesNoRetirement` expected a rotation without the key to lack the retirement, and the nodes to reject its addresses. It now requires the retirement at once,
and `TestUnreadyNodeRejectsTheAddressesOfARotationWithoutItsRetirement` has the rejection.
