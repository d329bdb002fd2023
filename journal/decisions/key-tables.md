# Key tables before the first signature

## Problem

At 333 certificates a second, half of the signature time went to keys without a table and to building tables. The cache held at most one table per signature of its
busiest second, so at that rate it never held all 20,000 signers. Its size also ignored the host: 1,000 verifiers could take 125 GiB.

## Design

Every 500 ms a goroutine asks the event loop for the keys of the group's new current epochs, and builds the tables that are missing. A key that it has not reached
still gets its table with its first signature. The limit by signature rate is gone, and one reference bit replaces the use counts, so that an announced key always finds a slot.

| Rule | Reason |
|---|---|
| A host's tables take at most a quarter of its memory, and a node's at most 128 MiB. | 1,000 nodes on 125 GB get about 6,500 tables each. With 48 stripes on 200 groups, 2,000 committees of 11 need about 5,300. |
| One pass builds at most as many tables as fit. | Later tables would only evict earlier ones. |
| Building takes a third of a thread, and a third of the host's CPUs over all of its nodes. | The pacing of other background work knows nothing of the host, and never pauses an otherwise idle node. |
| Nothing is built during a recovery, and each new client connection adds a pause of 10 ms. | Requests wait for both. |

## Results at b5f7457

Five verifiers with one thread each on three CPUs, and `qcmesh load` on a fourth, with 4 s of warm-up and 4 s of load. The Ice Lake machine was overloaded by other
work (load average 50 to 165 on 32 vCPUs), and its disk was shared. Cells have three alternating rounds, in µs of CPU per certificate over all verifiers.
"Both" adds the engine of [signature-fma.md](signature-fma.md).

| | a884166 | Before | Tables | Both |
|---|---|---|---|---|
| AVX2, 333/s | 2,576; 2,733; 2,576 | 2,785; 2,726; 2,759 | 3,708; 2,947; 3,486 | 2,006; 1,606; 1,805 |
| AVX2, 1,000/s | 1,769; 1,700; 1,712 | 1,800; 1,571; 1,861 | 1,803; 1,777; 1,917 | 1,173; 1,206; 1,382 |
| IFMA, 333/s | 1,707; 1,886; 1,552 | 1,843; 2,338; 1,561 | 1,435; 1,690; 1,508 | 1,417; 1,635; 1,447 |
| IFMA, 1,000/s | 1,097; 1,044; 1,127 | 1,199; 1,166; 1,191 | 1,014; 1,144; 1,074 | 979; 991; 1,040 |
| p99 ms, AVX2, 333/s | 9.0, 7.0, 9.6 | 8.2, 8.1, 10.7 | 7.8, 6.7, 6.3 | 8.1, 6.7, 7.0 |
| p99 ms, AVX2, 1,000/s | 12.4, 9.3, 15.9 | 16.8, 9.6, 28.4 | 11.1, 8.1, 11.0 | 8.9, 9.2, 7.4 |
| p99 ms, IFMA, 333/s | 9.9, 12.8, 6.7 | 7.1, 12.0, 6.8 | 10.3, 7.5, 5.6 | 6.2, 7.2, 7.7 |
| p99 ms, IFMA, 1,000/s | 7.6, 130, 7.2 | 6.5, 7.8, 6.1 | 6.8, 8.4, 5.6 | 6.5, 7.8, 6.5 |

With the old AVX2 engine the tables were probably still being built in the timed part. RSS rose from about 90 MiB to 165. In separate runs at 333/s, the reference took
1,028 to 1,188 µs with AVX2 and 993 to 1,259 with IFMA; the machine's noise hid that difference.

Verdicts a second with the verifiers on two CPUs, 3 s of warm-up, 3 s of load and a timeout of 1 s:

| Offered | a884166 | Before | Tables | Both |
|---|---|---|---|---|
| AVX2, 7,000/s | 2,382; 2,348; 2,211 | 3,753; 2,700; 2,297 | 2,825; 2,250; 2,250 | 3,815; 3,994; 3,295 |
| IFMA, 13,000/s | 6,796; 7,008; 7,512 | 7,177; 6,004; 6,927 | 6,913; 5,366; 6,269 | 5,904; 5,878; 7,434 |

Tables were lower than "Before" in all six pairs, by 2 to 25%. These runs overload verifiers that have only just learned their keys, so they include the building.

**A small loss under overload with IFMA is not excluded.** Two meshes then ran at once on the same CPUs, each offered 6,000/s. The CPU per certificate of "Both" was 2, 19 and 20% above
"Before". With 2,000 signers, whose tables are complete at once, it was 4 to 10% above in six pairs. The generators ran the binary of "Before", and so shared its code pages. With a
copy of that binary the differences were +1, +9, -1 and +9%, and +5 and -7% at 2,500/s. The cause was not found; `BenchmarkCommittees` shows no loss from the engine's changes.

### Restart

The same five verifiers on two CPUs with data on tmpfs, 1,000 clients and 333/s. All are killed, and started 1 s later.

| Three rounds | Before | Both |
|---|---|---|
| AVX2: p99 ms in the second second after the start | 461, 941, 744 | 248, 318, 246 |
| AVX2: in the third | 23, 555, 13 | 20, 34, 29 |
| IFMA: in the second | 293, 379, 455 | 326, 115, 316 |
| IFMA: in the third | 28, 28, 26 | 24, 20, 26 |

**CPU is not low in the first seconds of this restart.** With IFMA the verifiers used 0.8 to 0.9 CPUs until the ninth second and about 0.5 after it, against 0.6 before.
With AVX2 they used 0.9 to 1.0 against 0.9, and had not finished after 11 s. One group has all 20,000 signers here, which is about 4 CPU seconds for five AVX2 verifiers.

## Options

One AVX2 restart each, without the rule for a host's CPUs. The p99 of the second second was 454 to 714 ms in all four, so the rule for connections has no measured gain in recovery time.

| Pacing | Finished after | p99 ms in the third and fourth second |
|---|---|---|
| No background building | | 15, 9 |
| No pause for connections | 4 s | 30, 27 |
| 50 ms after any new connection | Over 11 s: clients keep reconnecting at a low rate | 20, 15 |
| 10 ms for each new connection (chosen) | 8 s | 21, 12 |

- **A third of each node's thread**, without the host's rule, kept the CPU of 30 restarted verifiers at 100% in three runs. With the rule it was at 60 to 74%, and before at 63 to 77%.
- **No building while the event loop is busy** gave 1,721, 3,381 and 3,674 verdicts a second under overload, against 5,909, 3,967 and 2,925. With IFMA, in six
  pairs of meshes that ran at once, it had the higher goodput in three; its CPU per certificate was 1 to 39% lower in five, and doubled in one. Commit b5f7457 has it as `bench/rejected/pause-tables-while-busy.patch`.
- **Tables were expected to save CPU at once.** Building early only moves that cost, and adds the keys that never sign. The saving comes from keeping every table.

## The port

The tables and the engine came from b5f7457 unchanged. The budget now also follows the node's cgroup and `GOMEMLIMIT`, and the Go memory limit leaves room for the tables, which are outside the heap.

Three meshes of six ran at once on four shared vCPUs of an AMD EPYC, each at 333/s with 20,000 signers, 100 clients and the same generator. The CPUs were nearly saturated, so only CPU time is comparable.
Cells have µs per certificate over all verifiers, for 8 s that began about 30 s after the registration, in three rounds.

| | Before | Tables and the new engine | Change |
|---|---|---|---|
| Without AVX-512 (`GODEBUG=cpu.avx512f=off`) | 2,578; 2,480; 2,685 | 2,029; 2,070; 2,218 | -21, -17, -17% |
| IFMA | 2,172; 2,319; 2,152 | 2,110; 2,194; 2,186 | -3, -5, +2% |

RSS rose from 63 to 136 MiB. The gain with IFMA is within the noise. The third mesh had [huge pages](huge-pages.md).
