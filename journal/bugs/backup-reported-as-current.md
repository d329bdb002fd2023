# A backup was called current or valid although it was not

**Found by** testers, all of them models, with the four scripts below. Reading the subcommands for the same mistake gave the last three rows.

| Symptom | Cause | Fix |
|---|---|---|
| `currentAt` advanced for 40 s after a node's revocation that the backup lacked (`restore/current_backup_lacks_node_revocation.py`). | It came from the log alone, which needs one reachable owner. The address book needs a majority. | It is the earlier of both times. |
| `--follow` reported "Saved" after a file was deleted, or replaced by an older copy (`reports/backup_follow_ignores_damaged_files.sh`). | It read its files only at the start. | Before each write it compares each log's inode, size and time, and reads the log again if they differ. Damage ends the command. It rewrites the address book from memory. |
| `backup verify` passed a directory with damaged backups below it, with a lone `address-book.bin`, or with a linked snapshot (`reports/backup_verify_skips_nested_backups.sh`). | It looked for a backup only at the root, and followed no link. | It checks every directory that has a backup's file, and follows links. |
| The backup stopped after its machine got the new `client/config.json`, as the manual says (`user/client_config_stops_backup.sh`). | Only an auditor's file had the genesis, and that field stood for the role. | Every file has it, and the role comes from the certificate. All earlier clients accept the field. |
| A link to an unmounted volume passed. | The walk ignored it. | It is a problem. |
| An abandoned address book could be damaged, or revoke a key that was valid again. Only one warning of the follower had said so. | Neither `verify` nor `import` read those files. | Both do, and name `topology replace`. |
| After a rollback that erased a node's revocation, `verify` passed until the mesh changed its address book. | The backup kept the newer book as the current one. | It is [abandoned](import-adopts-abandoned-address-book.md) once the mesh is ready without it. |

A follower does not notice a flipped bit that changes no metadata. `backup verify` does.

**Cost.** A follower reads the address book's file five times a second. A single `backup create` asks for the log once more.

**Tests.** The scripts, `TestVerifyChecksNestedAndLinkedCopies`, `TestWriterNoticesDamageAfterItsStart` and `TestBackupSavesANodeRevocationAfterARollbackOfTheAddressBook`.
