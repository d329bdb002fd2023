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
So b5f7457 asked for huge pages for the program and 12 MiB of heap. direct-votes.md had found only 2% from them, with four threads per node.

- The program's pages are shared by all nodes of a host. They need a kernel that can collapse file pages; the figures are from Linux 7.3.
- Go splits a huge page when it returns a part of it, and `khugepaged` repairs that slowly. After that run, three of five nodes had only one left.
- A host whose setting is `always` has the heap's gain already.

## Not ported

On an AMD EPYC, side by side as in [key-tables.md](key-tables.md#the-port), six verifiers at 333/s:

| | Without | With | Change |
|---|---|---|---|
| IFMA | 2,110; 2,194; 2,186 | 2,049; 2,143; 2,084 | -3, -2, -5% |
| Without AVX-512 | 2,029; 2,070; 2,218 | 1,947; 2,012; 2,205 | -4, -3, -1% |

The gain comes from cold caches, so it should shrink toward the peak rate; that was not measured. It depends on how Go maps its heap, and did not seem worth that. The code is `bench/rejected/huge-pages.patch`.
