# An anchor that was overwritten in place stayed old

**Found** by a model that tested the storage. After `cp` of older anchors onto idle nodes, a rollback of `data/` gave a second digest (`storage/anchor_overwritten_in_place`).

**Cause.** The periodic check compared only inodes. It also stopped after a storage failure, and the reopening forgot the known position.

**Fix.** Every write, a check each second and the shutdown read the file, and write it again if it is behind the highest known value. The anchor stays open across restarts of the store.

**Cost.** Two `stat` calls and one read per commit, off the event loop. A node that is killed within a second of the overwrite cannot repair it.

**Tests.** `TestChangedFileIsWrittenAgain`.
