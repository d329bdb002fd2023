# An interval between reads

## Problem

With one sync per commit, six owners at 3,000 certificates a second made a commit for every 2.3 of them, and took more CPU than e26886b, whose slow commits had batched more.
Each pass of the event loop costs three wake-ups, a direct write and a flush, whatever it carries.

## Options

Six owners and the load on a quiet machine with 32 vCPUs and no IFMA, with the [commit thread](commit-thread.md) and before key tables. Poisson arrivals, three rounds of 3 s, CPU in µs per certificate.
The two halves are two machines. A commit took about 0.7 ms there, because all owners flush one disk. The second half's variants are in `bench/rejected/read-intervals.patch`.

| At 3,000/s | CPU | p50 ms | p99 ms |
|---|---|---|---|
| No interval | 1,939; 1,998; 1,732 | 2.3, 2.4, 2.1 | 4.6, 5.3, 4.2 |
| **1 ms, but a finished commit is answered at once** | 1,477; 1,589; 1,481 | 2.8, 3.1, 2.8 | 5.7, 6.0, 5.3 |
| The same in a blocking raw call, instead of Go's poller | 1,503; 1,642; 1,543 | 3.0, 3.2, 3.0 | 5.3, 5.9, 5.8 |
| 1 ms, and a finished commit waits too | 1,342; 1,441; 1,298 | 3.4, 3.6, 3.3 | 6.0, 7.0, 5.9 |
| 1.5 ms | 1,338; 1,400; 1,287 | 3.3, 3.5, 3.2 | 6.7, 7.5, 6.8 |
| No interval | 1,861; 1,922; 1,801 | 2.2, 2.4, 2.2 | 4.4, 5.2, 4.6 |
| **1 ms** | 1,414; 1,559; 1,354 | 2.8, 3.0, 2.7 | 5.9, 6.0, 5.5 |
| No read while a commit is in flight, unless signatures are offloaded | 1,919; 1,903; 1,784 | 2.4, 2.3, 2.3 | 4.9, 5.5, 4.7 |
| Both | 1,406; 1,343; 1,296 | 3.0, 3.0, 3.0 | 6.3, 6.3, 6.8 |
| Both, and signatures stay on the loop up to 80% of its time | 1,205; 1,221; 1,210 | 3.2, 3.1, 3.3 | 7.6, 7.3, 7.9 |

| Rate | CPU without; with 1 ms | p99 ms without; with |
|---|---|---|
| 7,000 | 1,258, 1,240, 1,198; 1,106, 1,053, 1,063 | 10.6, 7.7, 7.9; 6.7, 8.2, 8.1 |
| 14,000 | 978, 1,003, 1,000; 921, 947, 942 | 9.2, 8.2, 8.6; 7.2, 8.1, 10.6 |
| 20,000 on three groups | 873, 870, 880; 862, 864, 863 | 90.8, 21.6, 19.8; 25.7, 21.1, 22.9 |

It is a trade: at 3,000/s, 1 ms saves a quarter of the CPU and costs 0.6 ms at the median. Each further step saves about 10% for another 0.5 ms.

## When it applies

A fixed 1 ms would cut a few callers that each wait for their answer to a fraction of their rate on a fast disk. So the interval is the measured time from a pass to the
acknowledgement of its writes, up to 1 ms: such a caller's next request arrives no sooner. It applies only while 1.5 records are expected in it, and not after a read that left input behind.

The loop waits on a second epoll set, which has everything but the connections. So a finished commit or signature batch is still handled at once.

## Other settings

With key tables and the interval, on a third machine. A star marks a run in which the host withheld over 2 s of CPU time.

| Rate | Change | CPU | p99 ms |
|--:|---|---|---|
| 3,000 | None | 1,173; 1,018; 1,069 | 7.1, 4.4, 4.8 |
| | Checks never wait for a minimum batch | 1,110; 1,057; 1,094 | 5.3, 5.0, 5.4 |
| | Signatures stay on the loop up to 60% of its time, instead of 40% | 1,083; 1,128; 1,056 | 4.9, 13.1, 6.4 |
| | Up to 20%, no minimum batch, and replies on the loop | 1,414; 1,380; 1,351 | 3.6, 3.6, 3.6 |
| 14,000 | None | 787, 719\*, 745 | 10.7, 34.7\*, 7.2 |
| | No minimum batch | 759\*, 746\*, 740 | 8.3\*, 15.0\*, 8.3 |
| | The same, and a worker for every 4 certificates instead of 8 | 841, 771\*, 814\* | 8.1, 16.5\*, 11.0\* |
| | **Replies stay on the loop while signatures are offloaded, until it has not waited for 4 ms** | 723, 721, 692 | 7.5, 10.3, 7.3 |

Only the last is kept. At 24,000/s the host withheld too much time to compare them; the best run had a p99 of 11.8 ms.

## What remains

Shares of one owner's time without IFMA and before key tables, one profile each. The profile at 3,000/s also waited for the commit in flight. A saturated owner was not profiled.

| | 333/s | 3,000/s | 14,000/s |
|---|--:|--:|--:|
| Signatures and their tables | 40% | 47% | 57% |
| The commit thread, and the loop's calls to it | 19% | 12% | 5% |
| Waits, Go's scheduler and its monitor | 14% | 14% | 10% |
| Sockets and TLS | 12% | 11% | 11% |
| Protocol, store and the rest | 15% | 16% | 17% |

At 333/s a request wakes an owner's threads about 3.5 times, and three is the least that this design allows. At 3,000/s six owners' signatures alone took 650 µs, so half of e26886b's 1,633 needs fewer checks.

## Wrong guesses

- Waiting for the commit in flight looked free, and needs no timer. It gained nothing, because at this rate a commit collects only two requests.
- A raw blocking call has fewer system calls than parking. It keeps a processor busy in the runtime's eyes, so the monitor thread stays awake, and there were more thread switches.

## With prechecks: only during a commit

Once clients [check the signatures](client-prechecks.md), an owner's time is mostly wake-ups, and the interval above no longer paid for its timer. The same kind of machine, 5,000 signers, single runs of 4 s;
`bench/rejected/wake-ups.patch` has the variants.

| Rate | Rule | CPU | p50 ms | p99 ms |
|--:|---|--:|--:|--:|
| 3,000 | The interval above | 832 | 1.8 | 3.4 |
| | No read during a commit, for up to 4 ms; no other interval | 755 | 1.6 | 3.4 |
| | The same, with the commit thread pinned to the loop's current CPU | 721 | 1.6 | 3.3 |
| | The same, and anti-entropy on the loop, which is not safe | 707 | 1.6 | 3.4 |
| | Pinned, and 1 ms between all reads | 673 | 1.8 | 3.4 |
| 25,000 | The interval above | 253 | 4.6 | 12.0 |
| | No read during a commit | 205 | 6.6 | 14.1 |
| | No interval | 262 | 3.6 | 8.3 |

A vote waits for the commit in flight anyway, so reading during it gains only the overlap of a request's own work. That is a few per cent of the latency at 3,000/s, and half of it at 25,000/s.
The kept rule therefore pauses only during a commit, and only for the time in which eight records are expected: 2.7 ms at 3,000/s, and 0.3 ms at 25,000/s. One setting of the timer serves
several commits. With 20,000 signers at 3,000/s it cost 751 µs.

Pinning gained 4% at 3,000/s and 3% at 333/s, which is within the noise, and would tie the thread to a CPU that another process may take. It was not kept.
