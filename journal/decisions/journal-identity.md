# Telling a journal from its copy

## Problem

A declared journal vouches for its disk, so a restored backup of it must not. [Two kinds of copy passed](../bugs/copied-journal-passed-for-the-original.md):
a new file on a file system without birth times, and an overwrite in place. The options were compared by argument; only the bold ones were built.

## A new file

| Attribute | Result |
|---|---|
| The inode number | ext4 reuses it at once after a deletion, which is how backups are restored. Some file systems change it at each mount. |
| `FS_IOC_GETVERSION` | It has the generation, but not on NFS or tmpfs. |
| **The handle from `name_to_handle_at`, beside the birth time** | It has the number and the generation, and NFS depends on its stability. |

The journal is a copy if an attribute that both sides have differs, or if there is none. Handles of different types are not compared.

## An overwrite in place

A backup can precede any commit, so something that `cp` cannot put back must change with every commit.

| Option | Result |
|---|---|
| A synced rename for each commit, as in e26886b | A second sync. |
| An unsynced rename for each commit | A power loss undoes the last seconds of them, and every backup of a running node meets a vanished file. |
| A rename before the first commit after an idle period | It fixes the script, whose backup is of idle nodes, and not the bug. |
| Blocks that are allocated beyond the end, which `O_TRUNC` frees | Not on every file system, and `dd conv=notrunc` keeps them. |
| The change time equals the modification time | The store's own rename breaks that, and a plain `cp` does not. |
| **The change time follows a time that the store has recorded** | Each frame has the time of its write, and the name that of its rename. |

If the newest frame has the file's name, the last change was a write, so `cp -a` is noticed however soon it follows. Otherwise the tolerance is 2 s.

## Wrong guesses

- That rule first demanded equal times. But `fdatasync` does not persist them, so a power loss can keep the frame with the times of the rename before it.
- A start renames the journal before its first frame has the findings, which would erase the evidence. A start on a copy therefore takes a name from the past.
- A failed write changes the times without a frame. On an idle group with a shared disk, all six owners would have needed `resume`. The store now renames the journal when it fails.

## Costs

- A `chown`, `chmod`, relabeling, hard link or `mv` of the journal of a crashed node looks like an overwrite. That is why the change time was rejected before.
  A cleanly stopped journal is exempt, because the next start renames it before any commit. A running node verifies and renames its journal within 2 s of such a change.
- So does a power loss in the first write after 2 idle seconds, if the inode's times have reached the device but none of the frame has. So does every crash on a file server whose clock is over 2 s ahead.
- A volume with neither attribute makes every start a copy.
- A frame has 40 more bytes, and a unit 4. Each commit makes one more system call.

## What remains

An overwrite is missed if it comes within 2 s of the backup's own last write or rename, or if the clock was set back in between. A commit and a kill must fit in those 2 s too.
