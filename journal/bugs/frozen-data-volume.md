# A frozen file system blocked the event loop

**Found** by a model that followed the manual's advice on volume snapshots. During `fsfreeze` a node answered nothing, not even `/metrics`.

**Cause.** The loop submitted small commits with `io_submit`, which waits for the freeze before it looks at `RWF_NOWAIT`. The call was raw, so the next garbage
collection stopped every other goroutine too. No fault test ran that path, because it was off for any wrapped file.

**Fix.** The loop no longer submits anything: the writer goroutine does every commit, and the native asynchronous I/O is gone. The crash tests and chaos now run the
only commit path. An earlier comparison at 333 certificates a second gave 2,712 and 2,770 µs of CPU for this path, against 2,319 and 2,169.

The alternative kept the submission on the loop, and let a supervisor start a new loop after 10 ms. It cost as much, unless the process executed itself again
with `GODEBUG=schedtrace`, and it made the ownership of the verifier's state harder to reason about.

In the same code, a device with sectors above 4 KiB failed every direct transfer with `invalid argument`. The store now tries one transfer, and then uses the page cache.

**Test.** `TestNodeOnAFrozenFileSystemStillAnswers`, which blocks the file system without root; `frozen_data_volume.sh`, which needs root, and `TestBlockedSyncBlocksOnlyDurability`, which now covers the production path. `TestOpenAlignedDetectsLargerSectors`.
