# Committing a slow log directly

600 nodes on one machine had a p99 above a second at 40,000/s, and many-processes.md had blamed the CPU. **That was wrong.** The machine was
15 to 20% idle, and the report's 0.073 syncs per certificate meant five per node and second, so each took 200 ms. Kernel stacks showed 475 of the 600
log writers asleep in the block layer's writeback throttle. A buffered sync is several steps, and after each its thread must get a CPU again.

Each blocking sync also wakes Go's monitor thread, which then hands the node's only processor to another thread. The monitor alone took 127 of
1,014 µs per certificate in one profile.

## Options

Single runs: 600 nodes, 100 clients, 40,000/s for 9 s.

| Commit | p50 ms | p99 ms | Syncs per certificate | Thread switches per second |
|---|--:|--:|--:|--:|
| Buffered write and `fdatasync` | 546 | 1,103 | 0.07 | 293,000 |
| The same without prewritten zeros | 452 | 819 | 0.08 | 321,000 |
| Blocking write with `O_DIRECT` and `O_DSYNC` | 315 | 544 | 0.11 | 371,000 |
| That write through Linux AIO | 206 | 436 | 0.18 | 218,000 |
| That write through io_uring (kept) | 118 | 480 | 0.44 | 222,000 |

A blocking direct write still queued in the throttle, presumably for the inode. `io_submit` can block, which would stop a one-thread node whenever its disk
is slow, whereas `io_uring_enter` with `IOSQE_ASYNC` cannot. A test program with 600 writers and idle CPUs showed much less difference between
buffered and direct writes (p99 260 against 326 ms), so only the whole system revealed the problem.

## When it applies

Direct writes leave nothing in the page cache, and event-loop.md shows what that does to re-checks at high rates. So the store now keeps 3 s of values in
memory instead of 0.5, and writes directly only while those fit in its 16 MiB.

| Setup | CPU µs before | After | p99 ms before | After |
|---|---|---|---|---|
| Five nodes on one machine, 333/s | 3,583, 3,701, 3,529 | 2,699, 2,659, 2,678 | 2.6, 2.7, 2.4 | 2.5, 2.5, 2.5 |
| 5,000/s | 1,139, 1,141, 1,128 | 1,134, 1,124, 1,106 | 5.9, 5.2, 4.5 | 4.3, 4.8, 4.2 |
| 30,000/s, which stays buffered | 335, 318, 310 | 334, 316, 312 | 9.8, 7.7, 7.1 | 10.3, 7.4, 7.6 |
| 25 nodes on five machines, 1,667/s | 2,219, 2,343, 2,228 | 1,455, 1,510, 1,353 | 9.9, 13.7, 12.4 | 17.0, 19.4, 19.2 |
| Two meshes of ten at once on those machines | 3,004, 3,378 | 2,285, 2,700 | 15.8, 11.2 | 15.8, 11.1 |

"After" includes other changes. With io_uring disabled, the fourth row cost 2,163 to 2,339 µs, so the saving is this change's.
That row's p99 looked like a regression in three alternating rounds. Side by side, the versions matched second by second, so it was probably the hosts' noise.

## Hazards

- A write can outlive a killed process and land on its successor's data. The direct handle holds a file lock, which the kernel keeps until the write ends.
- The first version also extended the file directly. A review found that ext4 before Linux 6.7 can acknowledge such a write before the size is durable.
  One commit per 256 KiB is therefore buffered. p99 with 16 clients was 209 ms before that fix and 225 after.
- Three losses of power on all five machines under `load --audit` lost nothing. That fault keeps direct writes whether or not the device flushed them,
  so it tests the mix with buffered writes, and not `O_DSYNC` itself. Only ext4 on one kernel was run.

Direct writes now go to a journal at every rate, and the lock and the prewritten zeros are gone: see commit-journal.md.

## A commit waited for another goroutine's read

io_uring completes a direct write on the thread that submitted it. Go reuses that thread once the writer waits, and a thread in a disk read does none of
that work. In a test program, a 4 KiB commit took 84 to 131 ms, exactly as long as a 1 GiB read on its thread.

CPU is µs per certificate at 333/s, with all meshes side by side on a busy machine, in two runs. Release bbf142f had 2,857 and 2,531.

| Option | Commit during that read | CPU |
|---|---|---|
| Unchanged | 84 to 131 ms | 2,691, 2,321 |
| The writer goroutine locked to its thread | not measured | 3,100, 2,832 |
| A splice from a pipe, which a kernel worker completes (bench/rejected/splice-commit.patch) | 0.6 to 2.8 ms, during a long `mmap` instead | 3,152, 2,945 |
| A blocking file call that finds itself on the submitting thread moves to another (kept) | 0.4 to 2.2 ms | as bbf142f in three later pairs |

The splice looked free in a loop of 1,000 commits, and was adopted. Only the whole server showed its 100 µs per commit. Its p50 was 0.1 ms lower at most.
The kept option covers the store's own file calls. A long uninterruptible call elsewhere in the process can still delay a commit, unless it also uses `uring.RunBlocking`.
