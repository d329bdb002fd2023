# An anchor that was overwritten in place stayed old

**Found** by a model that tested the storage. After `cp` of older anchors onto idle nodes, a rollback of `data/` gave a second digest (`storage/anchor_overwritten_in_place`).

**Cause.** The periodic check compared only inodes. It also stopped after a storage failure, and the reopening forgot the known position.

**Fix.** Every write, a check each second and the shutdown read the file, and write it again if it is behind the highest known value. The anchor stays open across restarts of the store.

**Cost.** Two `stat` calls and one read per commit, off the event loop. A node that is killed within a second of the overwrite cannot repair it.

**Tests.** `TestChangedFileIsWrittenAgain`.

## A node that is killed before the repair

`storage/rollback_after_anchor_overwrite` still gave a second digest: nothing outside the process remembered the higher value. The same held for an archive that was unpacked over a stopped node's directory.

**Fix.** The name of an empty file beside the anchor repeats its value. An older copy of the directory has no file of that name, so it cannot overwrite it. A start takes the highest marker.
An extended attribute was rejected by reasoning, because `cp -a`, `tar` and `rsync` replace it with the file. A second file with a fixed name is overwritten with the first.

**Cost.** At most ten renames a second, off the event loop. A copy of a running node's directory can find that the marker has vanished.

**Limit.** The marker misses an image from the last 100 ms before the lost write. A tool that also deletes the marker is a [rollback of the machine](../decisions/undetectable-rollbacks.md).

**Test.** `TestOlderCopyOfTheDirectoryDoesNotLowerTheAnchor`.
