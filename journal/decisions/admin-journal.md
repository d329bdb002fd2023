# Keeping the authority's journal complete

An epoch registered from a copy of `admin/` was only in that copy's journal. After a rollback of all disks and a restore from the
original, the same epoch could be registered again, and accepted a second digest.

Three things can survive such a rollback: the original's journal, the copy's journal, and a node's files outside `data/`. Each now helps.

| Option | Outcome |
|---|---|
| Copy the log's updates to the journal | Chosen. Alone it fails if the original runs no command before the rollback. |
| Treat every journal update that the log lacks as a rollback | Rejected, not built: an interrupted `registry apply` leaves such an update, and must be repeatable. |
| One file with the highest checkpoint seen | Rejected, not built: it detects the rollback, but an epoch registered twice has identical bytes, so it cannot say which epochs were lost. It also needs a lock, and two copies cannot be merged. |
| One empty file per update, named by checkpoint and hash | Chosen. One directory listing gives the comparison, and copying files merges journals. |
| Require another `restore --all` when a copy finds lost updates | Rejected if the log has a restore that the copy has not seen: it would seal every committee to fix a few epochs. |
| The node that receives an update keeps it outside `data/` | Chosen, for one more file and its syncs per update. It solves the example with no command in between. |

`BenchmarkReconcileJournal` compares a journal with 350 updates of 2,000 epochs each in 0.15 s, on a 32-core AMD EPYC virtual machine at load
average 136. It hashes the log's updates, and opens no journal file. Commands that do not read the log fetch only the entries after the last confirmation.

A fault found on the way: the replay skipped a whole update if one of its epochs existed with another definition, which left the update's other
epochs open to a second registration. It now omits the epochs that exist.

## Testing interruptions

A hook in the file utilities would miss direct calls of `os.Rename` and the storage engine. The test instead traces the real binary with ptrace,
and kills it at the nth system call that changes a directory, for every n. It does not simulate a power loss.
