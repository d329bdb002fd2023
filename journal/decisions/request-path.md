# One thread from the packet to the reply

## Problem

At a group's share of the peak, 333 certificates a second, nothing is batched. A request passed a reader goroutine, the loop, a signature worker,
the log writer and a flusher, and each hand-off could wake a thread. With direct votes a certificate caused 69 context switches over its five owners.
Each of 2,000 idle connections also kept a goroutine, a stack and three buffers.

## Design

The loop polls its own epoll set, decrypts, checks, submits the commit and replies. Three properties of Go's runtime shaped the rest:

- Any ordinary system call wakes the monitor thread, which then sleeps in steps of 20 µs. The loop makes only raw calls, and uses a timerfd instead of a Go timer.
- A goroutine that Go's network poller returns directly wakes no other thread. So the loop parks there, on a descriptor that contains its set.
- A thread that waits in that poller is woken by every packet of a busy loop. So the set sits behind a second one, whose entry a busy loop disables.

## Ways to wait and to commit

CPU µs per certificate over five nodes at 333/s, on a quiet 32-vCPU virtual machine: three rounds of 3 s, 16 clients, 2,000 signers, eight threads per node.
The variants are in `bench/rejected/wait-and-commit.patch`. Each row differs from the third in what it names.

| | CPU µs | p99 ms |
|---|---|---|
| Reference | 742, 678, 775 | 1.1 to 1.3 |
| bbf142f, which checks signatures once and not five times | 2,433, 2,435, 2,313 | 2.4 |
| One loop, parked in Go's poller; io_uring (8d5b4cd) | 2,389, 2,276, 2,480 | 2.3 to 2.5 |
| Always a blocking raw `epoll_pwait` | 2,326, 2,276, 2,550 | 2.1 to 2.2 |
| That call only while a commit is in flight | 2,086, 2,212, 2,163 | 2.3 to 2.4 |
| The same, with io_uring issuing the write inline | 1,994, 1,899, 2,054 | 2.2 to 2.4 |
| A blocking wait for the commit alone (kept for fast disks under load) | 2,023, 2,054, 2,106 | 2.2 to 2.4 |
| Native asynchronous I/O (kept) | 1,978, 1,957, 2,024 | 2.2 to 2.3 |
| A synchronous write on the loop | 2,185, 2,179, 2,182 | 2.2 to 2.3 |
| One thread | 2,042, 1,982, 2,119 | 2.1 to 2.4 |
| One thread and a synchronous write | 2,049, 2,063, 2,133 | 2.2 to 2.4 |

A goroutine per connection was compared only on a busy machine, side by side: 2,404 and 3,301 µs with 40 and 47 context switches per certificate,
against 1,545 and 1,932 µs with 18 and 21 for the third row. Native asynchronous I/O had 13 and 14 switches there.

A system call trace explained the cost of io_uring. Its completion interrupts the submitting thread, which waits in Go's poller. That thread returns
empty-handed, starts to spin, finds the loop, and wakes a replacement spinner: 1,082 such wake-ups in 4 s, or 0.8 per request.
direct-commit.md had rejected native asynchronous I/O because a submission can block. It still can, so after one of over 5 ms the writer goroutine commits for 100 times as long.

On 15 machines with five nodes and four vCPUs each, 8d5b4cd cost 1,767 and 1,735 µs, and 1,596 with native asynchronous I/O. The reference cost 741 to 758, and bbf142f about 1,540.

**The goal of 1.3 to 1.6 times the reference was missed, and the premise was half wrong.** One thread with a synchronous write has the reference's wake-ups, and still costs
2.8 times as much. In a profile at 333/s with 20,000 signers, half of the time was user code that runs on cold caches. Signatures took about 105 µs per owner, a third of it
for keys without a table, where the reference spins for 25 µs by the clock. Five signature checks alone are thus about 70% of the reference's total.

## 20,000/s on 15 nodes

| | Direct votes, CPU µs | Coordinated, CPU µs | Coordinated, p50 and p99 ms |
|---|---|---|---|
| bbf142f | | 745, 785, 809 | 3.0 to 4.3; 6.6 to 17.5 |
| 8d5b4cd, which offloaded after 1 ms of work | 785, 820, 810 | 518, 549, 534 | 2.8 to 2.9; 5.7 to 6.2 |
| With the wait for the commit alone | 755, 755, 760 | 456, 446, 452 | 3.5 to 3.7; 6.6 to 7.1 |
| One thread | 663, 725, 668 | | |
| One thread, and that wait | 565, 579, 569 | | |

A request that arrives during a commit cannot be committed sooner, so the wait costs a vote only the overlap of its signature check. It costs a coordinator 0.8 ms at the median.
The last two rows showed that the loop offloaded too early. It now does so when signatures take over 40% of its time, or after 4 ms without a wait.

At first the loop made that wait at every load, and then yielded because it had not parked for 1 ms. With native asynchronous I/O this only woke the monitor
and a spinning thread. It now waits so only if a packet is expected during the commit. Side by side at 333/s on the busy machine, in two rounds:

| | CPU µs | Context switches per certificate |
|---|---|---|
| The wait at every load, eight threads | 2,494, 2,535 | 25.5, 26.6 |
| Only under load, eight threads | 1,890, 2,019 | 13.4, 14.5 |
| Only under load, one thread | 1,816, 1,907 | 12.5, 12.8 |

The floor is 10: two for each of five owners. The rest is anti-entropy, ticks, and the segment write that empties the journal.

## Result

5abcb26 against bbf142f on the quiet machine, in three alternating rounds of 2 or 3 s. Cells have CPU µs per certificate, and p99 in ms.

| Load | bbf142f | Coordinated | Direct votes |
|---|---|---|---|
| 5 nodes, 333/s; the reference cost 699 to 773 | 2,401 to 2,565; 2.3 to 2.6 | | 1,929 to 2,160; 2.1 to 2.3 |
| 15 nodes, 20,000/s | 790 to 795; 6.3 to 9.2 | 344 to 346; 6.3 to 7.1 | 837 to 844; 8.2 to 9.4 |
| 600 nodes on 28 cores, 40,000/s | 570 to 596; 159 to 402 | 634 to 641; 146 to 190 | |

Five nodes on 16 vCPUs sustained 230,000/s in neither version: bbf142f achieved 91,000 to 126,000/s at 114 to 147 µs, and coordinated mode 120,000 to 123,000/s at 120 to 122 µs.
Direct votes achieved 32,000 to 34,000/s of 130,000 offered, at 450 µs. These rates include the 3 s timeout of the unanswered requests. The highest sustained rates were not searched.

**Open.** Direct votes at 20,000/s cost more than the 570 µs of one thread, so the loop probably still offloads too early there; saturation.md follows this up.
The 600 nodes take a tenth more CPU than before; the removed batching rule is a candidate.

## Idle connections

| Change | Live heap per connection |
|---|--:|
| No goroutine or frame buffer; parsed certificates dropped | 8.5 KB in a node, growing with the largest record |
| The reader lends one record buffer to all its connections | 4.9 KB in the package's test, also after a 40 KB frame |

About 2,700 connections raised a node's anonymous memory by 30 MiB before the second change, and by 18 MiB after it.
crypto/tls cannot release its buffers, so the second change replaces two private fields while they are empty. A record layer of our own would
need about 2 KB, and was not built: it would be new cryptographic code.

## A lost wake-up

The first gate assumed that enabling its entry signals the events that the set has already. Linux does so only if the entry is not on its ready list, and nothing
ever takes it off. A loop that had been busy could park with input pending. The whole system's tests passed, because the next packet or tick woke it. A test
without a timer hung. The loop now polls again after it opens the gate.

## Not measured alone

The gate, the offload thresholds, one poller per client, the turns of handshakes, and the removal of the rule that an oversubscribed host starts no second small batch.

## Threads on a shared host

Moving the runtime settings to `up` left `qcmesh node` with all of a host's CPUs. With five nodes on four vCPUs that was worse at every load
(15 machines, 240 clients, 2,000 signers, single runs at 71de22b):

| Certificates a second per group | One thread: CPU µs, p99 ms | Four threads |
|--:|--:|--:|
| 333 | 1,515; 5.4 | 1,647; 6.3 |
| 1,000 | 819; 10.0 | 976; 11.1 |
| 4,000 | 375; 115 | 391; 350 |

So a node divides the host again, but only if it has no affinity mask or quota of its own. That was the fault of the first release's rule.
