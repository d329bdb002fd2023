# Signatures in a server: new keys and cold caches

## Problem

With IFMA, signatures took about 25 of a verifier's 77 µs per certificate. The goal was 10 µs per eight signatures. In a
new process, many batches also took over 1.5 ms, which showed in the p99 of short runs.

## Method

`BenchmarkCommittees` replays the load generator's default committees on a new verifier, twice, and writes 128 KiB of
other memory per certificate. It reads the thread's CPU time, so that builds can run at once on one CPU. Consecutive runs
of one build differed by up to 55% on this busy machine (load average 12 to 29). Ratios of concurrent builds repeat
within about 3%.

## New keys

The first 40,000 certificates of a verifier, in batches of 32, in three rounds:

| Design | p99.9 µs per batch | Mean µs per 8 signatures |
|---|---|---|
| Before | 3,468, 2,462, 2,325 | 28.1, 20.2, 20.2 |
| Write each new page before reading it, keep workspaces, build the base table at start | 3,177, 2,279, 2,490 | 27.2, 19.5, 19.5 |
| Also at most 32 new tables per 384 signatures (chosen) | 2,712, 1,824, 2,100 | 28.6, 20.3, 20.8 |
| Or at most 16 | 2,941, 1,771, 1,901 | 31.8, 22.0, 22.8 |

The read was the compiler's nil check. It raised the median cost of a new page from 1.5 µs to 2.6. The bound gains little,
because a signature without a table still needs 250 doublings: a batch of new keys stays about four times as slow as one
of cached keys. Only building tables before a key's first signature would remove that, at 4.7 KiB for each registered key.

## Cached keys

The machine sustains one IFMA instruction per 0.157 ns. An addition has 392 multiply instructions, so it needs 62 ns, and the
73 additions and 16 doublings need 5.4 µs. An addition takes 80 ns at best, and about 145 ns in periods when the machine is
slow, probably because the core's other hardware thread is busy.

Batches of 8 certificates, mean of six concurrent rounds:

| Change, in order | Time relative to 1889a98 |
|---|--:|
| Table loads and prefetches inside the addition, no t coordinate before a doubling (three other rounds) | 0.99 |
| Base table of 384 KiB (2 to 3% by itself), list scheduling in the generator (4 to 6% by itself, in `compare.sh`) | 0.96 |
| All digits of a group selected in one call | 0.92 |
| A hash table that overlaps the lookups of a batch, instead of a map | 0.87 |

Mean µs per eight signatures in three alternating runs of
`go test -run '^$' -bench Committees -benchtime 1x ./internal/signature/comb`. **The goal of 10 µs was not reached.**

| Certificates per batch | At 1889a98 | At bf181de |
|--:|---|---|
| 1 | 22.5, 24.3, 19.5 | 18.3, 20.7, 23.4 |
| 8 | 14.2, 15.3, 13.2 | 11.9, 12.6, 15.0 |
| 32 | 13.3, 13.9, 14.6 | 12.7, 11.0, 13.9 |

`NewVerifier` now takes 3.5 to 3.8 ms, and the larger base table adds 288 KiB.

## Rejected

| Option | Effect | Why not |
|---|---|---|
| Key tables of 12 KiB | -8% | 6,000 keys would take 70 MiB. |
| Tables of 36 KiB for hot keys | -11% on traffic from the 24 busiest committees alone | They are under 60% of the traffic, and a second geometry adds a partly filled group to each batch. |
| Huge pages for key tables | -3% | The p99.9 of a new verifier's batches rose from 1.0 ms to 7.9. |
| Base table of 1.5 MiB | -1% | Within the noise. |
| Prefetching 3 or 12 additions ahead instead of 6 | +2% | |

## Wrong guesses

- **Table loads were expected to dominate.** With prefetching they do not: 24 committees took 12.6 to 16.4 µs, and 2,000
  took 12.6 to 16.6. The misses that mattered were in the key lookup, which had no prefetching.
- **Two independent additions were expected to overlap.** They take exactly twice as long as one.
