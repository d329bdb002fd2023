# The direct reference

## Problem

The plain-replication baseline used goroutines, package net, a growing file and fdatasync. A throwaway single-threaded program
was faster while doing more (a stand-in for signatures), so a ratio to the baseline understated the distance to the limit.
The baseline also failed on any lost connection, so it could not be a reference under faults.

## Design

One epoll loop serves both sides. A replica uses raw system calls, one `O_DIRECT|O_DSYNC` write per batch, and one socket write per connection
and batch. It runs with `asyncpreemptoff=1`. The gains of those last two were not measured separately. A coordinated request carries the
peers' addresses, so a replica needs no configuration.

## Against the throwaway program

Five alternating pairs of 2 s runs, both at nice -15, on one 32-vCPU machine with a load average of 110 to 190 from other work.
CPU is the replicas' scheduler time per record. The tails are mostly that other work, so only the medians mean much.

| Load | Program | p99 ms | CPU µs |
|---|---|---|---|
| 5 replicas, 333/s, direct | throwaway | 8.1, 5.5, 3.6, 3.3, 7.1 | 996 to 1,110 |
| | reference | 3.4, 3.0, 3.1, 4.3, 5.5 | 849 to 948 |
| 5 replicas, 333/s, coordinated | throwaway | 9.7, 5.2, 14.6, 4.9, 6.6 | 1,005 to 1,137 |
| | reference | 6.4, 5.7, 6.2, 4.2, 3.6 | 811 to 942 |
| 15 replicas, 5,000/s, direct | throwaway | 7.7, 9.8, 14.9, 14.8, 12.0 | 437 to 454 |
| | reference | 8.7, 8.0, 6.1, 8.7, 14.9 | 380 to 416 |

## What failed

- The first generator locked its thread to set the timer slack for `epoll_pwait2`. At normal priority its coordinated p99 was 89, 133, 7, 36 and 9 ms,
  against 7 to 13 ms. The guess is that a locked goroutine needs two thread wake-ups after each preemption. It now uses a timerfd. The priority
  changed in the same step, so the guess is not confirmed.
- A 1 MiB queue per connection overflowed at 40,000 records a second on the busy machine. It dropped requests for the CPU time too, and the run reported
  20 µs per record, less than the busy waits alone. The queue is now 64 MiB.
- That overload was not the machine's fault: 40,000 busy waits of 25 µs fill one thread, so `compare` now runs three groups. With the larger queue, repeating
  every late record to all replicas cut goodput to under 10,000 a second. A vote is now repeated only on a connection that may have lost it.

## Partitions

In a network namespace, blackhole routes cut off two replicas for 5 s, and a third for the last of those seconds. With two cut off, direct p99 was 4 to 12 ms.
Records without a quorum took up to 1.5 s, and none of 5,000 stayed unresolved, in either mode.
