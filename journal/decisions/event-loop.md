# Making the event loop cheaper, and finding the tail

At cb302d7 one group cost 0.24 of the peer's CPU and sustained 4.0 times its rate, and its p99 at 40,000/s was 3.5 times plain replication's.
scheduling.md blamed thinly spread cache misses and proposed a second loop. A `perf` profile, read as a call tree per goroutine, showed separate costs instead.

Figures are µs per certificate over five nodes on 16 vCPUs. Other work ran on eight more, and the hypervisor took between 0 and 6 cores
from run to run, so the peer cost 360 to 390 µs in this period. Profile shares are from single runs.

## CPU

| Change, in order | Measure | Before | After |
|---|---|---|---|
| Fixed-width summaries in reused buffers | Encoding and decoding on the loop | 2.6 | Under 0.6 |
| Comparing summaries without the store's lock | Comparison | 3.4 | 2.0 |
| A summary also matches a recently superseded version | Serving and joining fetches | 1.3 | Under 0.4 |
| One reply for consecutive endorsements | CPU at 185,000/s offered | 77, 87 | 73, 71 |
| | CPU at 150,000/s | 81, 83, 83 | 83, 83, 82 |
| A client with 8 open requests delays a write by 1/8 of the latency | CPU at 150,000/s | 83, 83, 82 | 80, 81, 79 |
| | Reading client connections | 6.3 | 3.6 |
| SipHash instead of SHA-256 for fingerprints | ns per hash, benchmark | 158 | 46 |
| Prefetching the next message, index slot and operation | CPU at 195,000/s offered | 71, 72, 72 | 64, 69, 65 |
| All of these and the AVX2 engine, on an otherwise idle machine without AVX-512 | CPU at 30,000/s | 446, 422, 429 | 317, 317, 319 |

A re-check with other signers rewrites its record. Every peer then saw the old summary, found a different fingerprint, and fetched a version that it
had already replaced. Nothing was wrong in any answer, so only the profile showed it.

Prefetching worked where copying a batch had failed, presumably because it overlaps each miss with the previous element's work. The loop went from 23.4 to
18.5 µs with it and SipHash, and the group sustained 228,000/s. The second loop was not needed.

## Roofline

| Per certificate | Floor | Profile at 175,000/s |
|---|--:|--:|
| Signatures, with batch assembly | 17 to 20 | 24 |
| Sockets, TLS and log writes | 20 | 18 |
| Event loop: protocol and index | about 10 | 19 |
| Anti-entropy, index files and scheduler | | 7 |

With fuller batches at 228,000/s the total is 61, against a floor of about 50.

## The tail

An execution trace showed one episode of 50 ms in two seconds: an index flush and a segment rotation. The owners of a group write the same records,
so all five reached their thresholds together, and no majority was free. Each start now draws its thresholds, and a run is synced every 256 KiB.

| p99 ms at 40,000/s; in parentheses, seconds of CPU that the hypervisor took | | | | |
|---|---|---|---|---|
| Plain replication | 2.0 (0.2) | 2.2 (0.4) | 8.4 (25) | 2.9 (2.5) |
| cb302d7 | 5.7 (0.1) | 7.2 (0.3) | 8.5 (5.1) | 7.3 (0.7) |
| With everything above | 4.3 (1.8) | 6.3 (7.6) | 5.1 (4.0) | 3.4 (0.2) |

The drawn thresholds alone gave 6.9, 12.4 and 9.5 ms against 7.4, 15.0 and 9.2, which is within the noise.

What remains is not one cause. The median is already 1.3 to 1.5 times the reference's, because a certificate makes two round trips and a signature
check where a record makes one. The nodes switch threads 100,000 times a second, and each wake-up of an idle vCPU can wait for the hypervisor.
None of these moved p99 beyond the noise, in three to five alternating rounds:

- No wait for a signature batch, or a quarter of the wait. p50 fell by about 0.1 ms and CPU rose 12%.
- One signature worker; two or three threads; never checking signatures on the loop; always or never flushing sockets on it.
- Prewriting 128 KiB or 1 MiB. Without prewriting, p50 was worse.

Five concurrent writers of 28 MB/s, without qcmesh, had a p99 of 1.7 to 2.7 ms in the better run of every method: buffered, O_DIRECT, preallocated or prewritten.

## Reads that miss the page cache

| Design | Result |
|---|---|
| Every read outside the store's own memory goes to a worker, and a re-check with a matching fingerprint needs none (2c19777) | 3.4 µs against 1.2 for reading on the loop. The shortcut seldom applied, because re-checks vary their signers. |
| Also drop a fast log from the page cache (`bench/rejected`) | The log writer had cost 4 µs with recycled pages and 15 with new ones. But re-checks then waited for the device, and 150,000/s fell to 72,000 to 90,000. |
| Read with `RWF_NOWAIT`, and use a worker only if that fails (kept) | 1.2 µs |

A bitmap of each epoch's 64 highest rounds lets a slightly late round skip the index files. Its own gain was not measured.

## Rejected: profile-guided optimization

It made `sha256.Sum256` allocate, which cost 2.5 µs and led to SipHash. After that, CPU at 195,000/s was 64, 69 and 65 with it, and 65, 65 and 64 without.
