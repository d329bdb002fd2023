# A rehearsal disabled a working committee, and a killed one could not be rerun

**Found by** testers (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A committee whose members descend from quarantined signers had weight 4 instead of 11. | A proof is valid only in the real mesh, so the rehearsal revokes its signer. Descendants inherit that. | A new ID without a key takes the signer's parents and children, and is its only parent. Dropping the edges instead would make siblings independent. |
| After a kill, the same command rejected its own directory. So did a first run beside `lost+found`. | The directory had to be empty, and nothing marked an unfinished mesh. | The file `INCOMPLETE` names the mesh until it is complete. A rerun removes the mesh of exactly that name, and nothing if the directory has any other file. |

**Cost.** In a rehearsal, `signer show` names that new ID as the ancestor, and a later revocation of the quarantined signer does not reach its descendants.

**Tests.** `restore/rehearsal_revokes_descendants_of_quarantined.py`, `restore/killed_rehearsal_cannot_be_rerun.py`, `reports/rehearsal_rejects_volume_root.sh`,
`TestRehearsalKeepsTheRelationsOfAQuarantinedSignerAndRevokesNoDescendant`, `TestBuildTestMeshReplacesOnlyItsOwnIncompleteMesh`.
