# The tail with prechecks, and 60 verifiers on one machine

All runs are on one machine with 32 vCPUs of AMD Zen 3, without IFMA, and with one virtual disk (ext4 without a journal). They have 3 s of warm-up, 4 s of load and 16 clients, unless stated.
CPU is in µs per certificate. Each figure is one run, and the host withheld up to 19% of the CPU time in some of them.

## The run that did not end

40,000 a second on 60 verifiers hid no collapse. `load --audit` sent 10,000 requests a second whatever the rate, so its two passes took 48 s. It now sends at half of the run's rate over all shards.

Without the audit, and with every owner checking signatures, the machine was simply full: 664 µs in the verifiers and 112 in the generator, of the 800 that it has.
p99 was 46 ms at 20,000 a second, 113 ms at 30,000 and 4.3 s at 40,000.

## Finding the causes

A build logged the start and end of each checkpoint, index flush, slow commit, slow pass and collection, and a script compared them with the slowest 2% of the requests (`bench/rejected/wake-ups.patch`).

| Overlaps | Of the slowest 2% | Of all requests |
|---|--:|--:|
| One group at 3,000/s: a checkpoint | 20% | 3% |
| - the archive files of a conflict's evidence, once a second on the shared disk | 14% | under 1% |
| - an index flush | 11% | 3% |
| 60 verifiers at 40,000/s: an index flush | 99% | 16% |

A timeline showed why the last is so strong. All 60 verifiers checkpointed within 0.4 s of one another, every 1.9 s, and flushed their indexes after the same checkpoint. Their journals
had grown to the same size by the same rule, and a flush waits for a checkpoint, so the drawn thresholds hardly mattered. The owners of one group do the same on separate machines.

## Changes

| Change | Load | Before | After |
|---|---|---|---|
| A checkpoint passes 256 KiB at a time to the device, with `sync_file_range` | 3,000/s: p99 ms | 3.5 | 3.4 |
| | 25,000/s: p99 ms; the host withheld more in the first | 18.4 | 11.3 |
| The same with `fdatasync`; not kept, because each step would commit a file system's journal | 3,000/s; 25,000/s | | 3.1; 12.0 |
| The clients of a process share 4 pollers instead of 16 | The generator's CPU at 25,000/s | 366 | 319 |
| One poller; not kept, because receipts are verified on it | The generator's CPU at 3,000/s | 519 | 400 |
| [No read during a commit, and no other interval](read-interval.md#with-prechecks-only-during-a-commit) | CPU at 3,000/s | 832 | 755 |
| Ten times as many pacers in the generator; not kept | p99 of the send lag at 3,000/s, ms | 0.6 | 0.5 |

Each start also draws the journal's size limit and its growth rule, and draws the flush thresholds from a wider range. The generator has a ballast, because in one run
77% of the slowest requests were sent late, around one of its collections. Neither was measured alone.

### Offloading by utilization

At 25,000/s an owner's loop is busy most of the time, but signatures take under 40% of it, so it offloaded only after 4 ms without a wait. It now also does when its passes
take over 60% of the time. That buys latency with CPU, and only near a loop's limit. Cells have p99 in ms, CPU, and the share of the CPU time that the host withheld.

| 25,000/s | Round 1 | Round 2 |
|---|---|---|
| Before | 14.4; 278; 0.6% | 19.9; 266; 8% |
| **Offloading from 60%** | 10.4; 361; 1.1% | 14.9; 326; 13% |
| The same, with no minimum batch and more flushers; not kept | 19.2; 348; 15% | 42.3; 337; 17% |

### 60 and 600 verifiers

**p99 under 50 ms at 40,000/s on 60 verifiers is not shown.** With prechecks the rate is sustained: the verifiers take about 380 µs and the generator 260, so the machine is 80% busy, and p99 follows the host.

| Default mix, 6 s of warm-up | p99 ms; CPU time withheld |
|---|---|
| The changes above, but for offloading, which one-thread nodes do not do | 94; 1.6%. 313; 7%. 236; 15% |
| An earlier build, without the wider draws and the ballast | 442; 7% |
| That build without `sync_file_range`; the later build without it | 59; 0.1%. 852; 19% |

These runs do not separate the changes from the noise. The only run under 50 ms, at 40, had 5,000 signers, a pinned commit thread, and flushes and checkpoints with pauses.
Paced flushes had 162, 186 and 799 ms in noisier runs, and were not kept. Index flushes still overlap 97% of the slowest requests, so they are the next thing to try.

600 verifiers at 10,000/s with `--audit` ended within a minute with no violation, at a p99 of 199 ms while they still built their key tables.

## What an owner's time is now

A profile at 2,000/s from 3,000 clients, with IFMA, on four shared CPUs:

| | Share |
|---|--:|
| The commit: the write 10%, its checks of the files 6%, waking and parking its thread 11% | 27% |
| Sending votes, with their delivery on loopback | 17% |
| Reading, decrypting and admitting requests | 14% |
| Parking and waking the event loop | 16% |
| The record, the verdict and the vote | 9% |
| Sampled signature checks | 3% |
| Anti-entropy, checkpoints, evidence and the rest | 14% |

Most of it is per commit, and an owner makes one for every 2.2 certificates at 3,000/s. The estimated roofline of 68 µs therefore needs fewer commits, and so more latency: with 1 ms between
reads, six owners took 673 µs and the median rose by 0.2 ms. p99 matters more, so the default does not wait.
