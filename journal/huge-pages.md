# The cost of a request that arrives alone

## Problem

At 333 certificates a second, an owner spent about 350 µs on each, and 54 µs at saturation. A trace showed seven or eight `epoll_pwait` calls per request, so
the first guess was that system calls were the difference. It was wrong. In a `perf` profile every function was about ten times slower than at saturation: one map lookup took 2 µs.
The cost is the first execution of any code after a sleep, and a repeated system call is nearly free.

| One owner at 333/s, under `perf` | µs |
|---|--:|
| Signatures | 135 |
| Sending the vote, submitting the commit, and two sleeps, all mostly virtual-machine exits | 45, 44, 42 |
| Codec, admission, record, vote and the rest of the loop | 90 |
| Polling and Go's scheduler | 36 |
| TLS; the anchor; the segment write; Go's monitor thread | 19; 19; 10; 9 |

A node switches context 2.2 times per request, where the floor is 2.

## Options

Figures are CPU µs per certificate over five owners, on an Ice Lake virtual machine whose other CPUs were overloaded. Its speed drifted by 30% within minutes,
so the variants of one table ran side by side, on ext4 in memory, where commits are too short to batch. Pairs then repeat to about 1%.

| 5 nodes, 333/s | Without | With |
|---|---|---|
| A blocking wait for every fast commit, and no yield while idle; this removes three `epoll_pwait` calls | 1,459; 1,521; 1,635 | 1,491; 1,543; 1,677 |
| The same on the real disk | 1,573; 1,571; 1,517 | 1,598; 1,598; 1,544 |
| The same at 1,000/s | 985; 983 | 972; 954 |
| Profile-guided optimization | 1,648; 1,729; 1,697 | 1,597; 1,725; 1,681 |

Neither was kept. The wait probably loses to the timer that its timeout programs.

| 20 nodes, 500/s | Without | With | Change |
|---|---|---|--:|
| Huge pages for code and constants | 1,803; 1,720; 1,732 | 1,710; 1,649; 1,658 | -5% |
| For 32 MiB of heap, except what was allocated before `main` | 1,736; 1,748 | 1,673; 1,715 | -3% |
| For that start of the heap too | 1,772; 1,778; 1,769 | 1,639; 1,617; 1,628 | -8% |
| For code, constants and heap | 1,772; 1,778; 1,769 | 1,574; 1,584; 1,535 | -12% |

With five nodes, 500 clients and 20,000 signers, one run of 25 s gave 1,520 without, 1,392 with 32 MiB, and 1,406 with 12 MiB, at a p99 of 2.5, 2.6 and 2.7 ms. The mean RSS was 144, 150 and 146 MiB.
So **the node asks for huge pages for its program and 12 MiB of heap**. direct-votes.md had found only 2% from them, with four threads per node.

- The program's pages are shared by all nodes of a host. They need a kernel that can collapse file pages; the figures are from Linux 7.3.
- Go splits a huge page when it returns a part of it, and `khugepaged` repairs that slowly. After that run, three of five nodes had only one left.
- A host whose setting is `always` has the heap's gain already.

## Against a884166

aa27327, which also builds key tables in advance, with five nodes on four CPUs, 100 clients, 20,000 signers and the real disk. Three alternating rounds of 5 s; cells have CPU µs, and p99 in ms.

| | a884166 | aa27327 | Reference |
|---|---|---|---|
| 333/s | 2,221; 1,753; 1,885 (13.6, 6.6, 3.3) | 1,847; 1,555; 1,701 (6.8, 13.5, 13.4) | 1,220; 1,328; 1,396 (4.4, 13.2, 4.3) |
| 1,000/s | 1,197; 1,431; 1,431 (5.9, 4.8, 8.2) | 1,208; 1,328; 1,365 (7.8, 6.1, 9.2) | |
| 333/s without AVX-512 | 2,957; 2,698; 2,805 (5.3, 14.1, 5.9) | 1,757; 1,548; 1,648 (5.0, 4.9, 5.5) | 1,190; 1,210; 1,203 (4.4, 6.0, 4.5) |
| 1,000/s without AVX-512 | 1,800; 1,685; 1,883 (7.9, 7.2, 8.3) | 1,243; 1,169; 1,169 (3.4, 6.9, 205) | |

The machine's drift exceeds most of these differences, and its shared disk set the p99. Side by side with IFMA and ext4 in memory, 333/s cost 1,426 and 1,443 against 1,893 and 1,812,
and 1,000/s cost 937 and 963 against 1,092 and 1,124. **The goal of 70% at 1,000/s was missed, and so was 60% without AVX-512.** Huge pages for the key tables gained nothing in those runs.

## The client and the generator

The generator's pacer changed a read deadline for each sleep. Each change made the runtime scan all its timers, one per connection, and its ordinary system calls woke the monitor thread.
It now sleeps on a plain timer. After a session ticket, the client also called `sendto` with no data after each read, for 4 µs. With both changes, the generator took 619 and 749 µs
per request against 708 and 869 at 333/s, and 328 and 338 against 386 and 383 at 1,000/s. A quarter of the rest is the five sends over loopback.

## Open

- Go's monitor thread wakes 100 times a second (blocked-loop.md): 2 to 4% of a loaded node. It is a fifth of an idle one, which takes 5 ms a second among 125.
  With one thread, a background system call can also keep the loop waiting until that thread's second tick. That was not measured.
- Checking the TLS files each second is 2% of a node on a dense host. Their parsed form cannot simply be kept, because the choice of an intermediate CA depends on the time.
- At saturation the profiles are flat. Signatures are half of direct votes and a third of coordination. Coding them as fixed-size elements took `BenchmarkVote` from 1,040, 1,421 and 1,402 ns to 776, 1,067 and 1,061.
