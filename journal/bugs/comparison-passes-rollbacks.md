# `registry verify` passed a rollback, and omitted inherited revocations

**Found by** testers (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Today's export lacked yesterday's revocation, and the two were `consistent`. | The comparison was symmetric, so a prefix passed on either side. So did a return to a log that a restore had abandoned. | The first file is the older one. An export covers every entry that was chosen before it began, so a later one is never shorter: that is a `rollback`. |
| A restore of group 0 reopened an epoch that a restore of group 1 had sealed, and "lost 0 of their facts". | Only seal lines were compared. | The epochs' states are compared, whatever sealed them, with their restored groups. |
| After those fixes, a restore with an old `admin/` revived an ended committee, and lost no fact. | The restore's own seal passed for the authority's. | A restored epoch needs the end record, or a replayed successor. A restore by the fourth release wrote no end record, so it is reported too. |
| A new parent revoked five signers, and nothing was listed. | Only revoke lines made events. | The signers that inherit a revocation are listed at the entry that revoked them. |

A shorter file could pass if it lacks only markers. That was rejected: the entries are lost either way, and the auditor should know.

**Cost.** A script that passes the newer file first now exits 1, with a message that names the order.

**Tests.** `reports/shorter_export_is_consistent.sh`, `audit/comparison_misses_lost_restore.py`, `audit/comparison_misses_inherited_revocation.py`,
`restore/comparison_misses_lost_end.py`, `TestRestoreMustKeepTheEndOfACommittee`, `TestCompareTellsARestoreFromAFork`, `TestRestoreMustKeepTheSealsOfOtherGroups`, `TestInheritedRevocationsAreListedAtTheirEntry`.
