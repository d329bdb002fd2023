# A file system that blocks the event loop

## Problem

`fsfreeze`, which precedes a volume snapshot, silenced a node completely. `io_submit` waits for the freeze before it looks at `RWF_NOWAIT`, and a store into the
anchor's mapping waits in a page fault. Go knew of neither wait, since the call was raw, so the next garbage collection would stop every other goroutine too.

No fault test could have found it. The `Committer` used asynchronous I/O only on an unwrapped file, so chaos and the crash tests ran a fallback.

## Options

CPU µs per certificate over five nodes at 333/s, with 2,000 signers. The variants of a column ran side by side on a busy 32-vCPU virtual machine, twice for 4 s.
They are in `bench/rejected/commit-off-the-loop.patch`. The last five rows include a `pwrite` for the anchor.

| | One thread | Eight threads | One CPU per node | Default threads |
|---|---|---|---|---|
| a884166: raw `io_submit` on the loop | 2,319, 2,169 | 2,795, 2,284 | 2,071, 2,009 | 2,696, 2,029 |
| The writer goroutine, blocking | 3,637, 3,583 | 4,755, 3,969 | | |
| The writer goroutine with io_uring | 2,712, 2,770 | 3,699, 3,276 | | |
| A thread outside Go's scheduler, blocking | 2,890, 2,852 | 3,310, 2,913 | 2,462, 2,386 | 3,190, 2,499 |
| That thread with asynchronous I/O | 2,581, 2,529 | 2,974, 2,663 | 2,277, 2,232 | 2,912, 2,239 |
| The same, kept on the loop's CPU | | | 2,262, 2,250 | 2,852, 2,195 |
| Ordinary system calls on the loop | 2,704, 2,763 | 3,297, 2,806 | 2,440, 2,398 | 3,177, 2,283 |
| The same with `GODEBUG=schedtrace` (kept) | | | 2,078, 2,050 | 2,525, 2,027 |

A hand-off on one CPU was expected to be nearly free, and cost 10%. An ordinary system call costs nothing itself: its 13 to 27% is the wake-up of Go's monitor thread,
which then sleeps in steps of 20 µs. `schedtrace` is the only setting that keeps that thread on its 10 ms tick instead. Its price is an `exec` at the start,
100 wake-ups a second in an idle node, and one line on standard error every 24 days, which waits if that is blocked. If a Go release changes this, only speed is lost.

The runtime's source (Go 1.26) shows no direct way to the same effect. The thread skips its deep sleep only for `schedtrace` or while a P is busy, `//go:debug` accepts only the settings
of `internal/godebugs`, and a change of `GODEBUG` at run time does not reach this one. A goroutine that keeps an extra P busy in a raw system call was not built: it would be preempted by a signal
every 10 ms, and every collection would wait for it.

## Design

The loop still makes its file system calls, but only where its state is consistent, and it gives up its ownership for their duration. Five times a second a supervisor looks for
a call that has lasted 10 ms, and starts a new loop goroutine. The old one posts its result and ends.

| Call that can block | Now |
|---|---|
| `io_submit` | Takeover |
| Writing, checking and replacing the anchor; saving an authority generation | Takeover, and no acknowledgement meanwhile |
| Closing, setting aside, opening and salvaging the store after a failure, and loading the next verifier from it | Takeover; the failed verifier answers |
| Reading the anchor's page | Locked in memory |
| Logging, DNS, received updates, TLS files, `statfs`, uncached records of a request | Were on other goroutines already |
| **Open:** reading an evicted record in `joinCopiedRecord` | On the loop. A freeze blocks no read, but a stalled device does. |

Since a submission may now block, nothing needs the back-off, the writer goroutine's frames or io_uring. Frames have one path, and the tests replace the `DirectFile` below it.
`TestCrashBeforeEveryOperation` requires that it reached a submission. In a 40 s chaos run of a binary built with `-cover`, the processes that exited normally made 1,234 journal commits,
all through `io_submit`, and two takeovers.

On XFS on a loop device with 8 KiB sectors, a884166 failed with `invalid argument`. The node now recovers there, without `O_DIRECT`.

## Result

a884166 against the same commit with only these changes, alternating on a quiet 32-vCPU machine, for 3 to 6 s. Cells have the median and the range.

| Load | Rounds | CPU µs before | After | p99 ms before | After |
|---|--:|---|---|---|---|
| 5 nodes, 333/s | 3 | 2,275 (2,223 to 2,345) | 2,316 (2,237 to 2,383) | 2.1 (2.1) | 2.2 (2.0 to 2.2) |
| 15 nodes, 20,000/s | 3 | 845 (841 to 855) | 841 (836 to 846) | 8.6 (8.5 to 8.9) | 8.5 (7.4 to 11.7) |
| 75 nodes, 5,000/s | 3 | 2,031 (1,974 to 2,228) | 2,082 (2,051 to 2,156) | 6.2 (5.6 to 8.2) | 9.2 (6.0 to 9.3) |
| The same again, because of that p99 | 6 | 1,987 (1,969 to 2,084) | 2,036 (1,956 to 2,077) | 10.1 (6.4 to 12.0) | 9.1 (7.7 to 11.7) |

At a group's share of the peak, CPU time is probably 2% higher. Side by side on the busy machine it was 2 to 6% higher in six pairs of six. 600 nodes were not run.
