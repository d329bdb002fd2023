# A commit thread outside Go's scheduler

## Problem

At 333 certificates a second, a profile of an owner had 23% of its time in Go's scheduler, 14% in the runtime's monitor thread and 16% in the writer goroutine.
Every pass of the event loop woke that goroutine, even with nothing to write. Its twelve ordinary system calls per commit woke the monitor, which then polls every 20 µs.

The loop cannot make these calls itself: `io_submit` blocks on a [frozen file system](../bugs/frozen-data-volume.md), and a blocked raw call stops the garbage collector.
A commit is also more than its write. It compares the journal's modification time before, and afterwards checks two paths and raises the commit counter. Each of those can block.

## Options

| Option | Result |
|---|---|
| io_uring from the loop, with the checks as raw calls on the loop | An earlier prototype. The counter's write blocks on a frozen file system, and a path lookup on a stalled one. |
| The checks as linked io_uring requests | Not built. The requests after the write need a second wake-up of a kernel worker, and containers that deny io_uring would keep the slow path. |
| A thread that enters one "system call" for life, and makes raw calls in it; `pwrite` | Built, and kept as the fallback. It wakes three times: for the request, the write and the flush. |
| **That thread, with `io_submit`** | It wakes once, and makes its checks while the device works. The completion wakes the loop directly. |

The thread is a goroutine between `runtime.entersyscall` and `runtime.exitsyscall`, as in gVisor. It has no processor, so it delays neither a collection nor a one-thread node.
The price is two linked runtime symbols, and 100 lines that may not allocate. It replaces io_uring, and the rule that moved every file call off the submitting thread.

The writer goroutine still makes each commit that starts a checkpoint, wraps or grows the journal, or exceeds 128 KiB. It also takes over any commit whose check fails, so the thread decides nothing.

## Measurements

Six owners and the load on a quiet machine with 32 vCPUs and no IFMA, one virtual disk, Poisson arrivals, three rounds of 3 s. CPU is in µs per certificate.
*Machine* includes the load generator and the kernel's workers. The host withheld under 0.5 s per run, and 1 to 10 s at 14,000/s.

| Rate | Commit | Owners' CPU | Machine's CPU | p50 ms | p99 ms | Thread switches |
|--:|---|---|---|---|---|--:|
| 333 | Writer goroutine (f4d6171) | 5,559; 5,176; 5,367 | 6,048; 5,330; 5,894 | 2.0, 1.8, 1.8 | 3.8, 3.7, 3.7 | 157 |
| | Thread, `pwrite` | 4,089; 4,121; 4,230 | 4,731; 4,763; 5,200 | 1.8, 1.8, 1.9 | 3.8, 3.8, 4.1 | 81 |
| | Thread, `io_submit` | 3,661; 3,536; 3,647 | 4,677; 4,599; 4,775 | 1.7, 1.7, 1.8 | 3.8, 4.8, 4.4 | 77 |
| 3,000 | Writer goroutine | 2,400; 2,447; 2,191 | 2,874; 2,927; 2,629 | 2.6, 2.7, 2.4 | 4.7, 5.6, 4.6 | 66 |
| | Thread, `pwrite` | 2,029; 2,082; 1,953 | 2,515; 2,562; 2,436 | 2.7, 2.8, 2.5 | 5.4, 5.8, 4.8 | 44 |
| | Thread, `io_submit` | 1,939; 1,998; 1,732 | 2,495; 2,595; 2,231 | 2.3, 2.4, 2.1 | 4.6, 5.3, 4.2 | 46 |
| 14,000 | Writer goroutine | 1,007; 1,041; 1,045 | 1,231; 1,368; 1,361 | 7.0, 4.2, 4.3 | 14.8, 8.4, 8.7 | 18 |
| | Thread, `io_submit` | 978; 1,003; 1,000 | 1,282; 1,334; 1,304 | 4.3, 4.1, 4.1 | 9.2, 8.2, 8.6 | 17 |

Most of the CPU that `io_submit` saves over `pwrite` only moves to a kernel worker. Its real gain is 0.1 to 0.4 ms at the median.
