# Signature verification: comb tables on eight lanes

## Problem

A certificate has 7 to 11 Ed25519 signatures. The fastest Go library that follows ZIP-215, curve25519-voi, took 133 to
263 µs for eight of them, and the goal for the whole system is about 80 µs per certificate. Its batch equation also
fails as a whole: one forgery makes it verify every signature of the batch again.

Two properties of the workload allow much less. The same 20,000 keys sign repeatedly, so precomputation per key is
repaid. And signatures arrive at least seven at a time, which nearly fills the eight lanes of AVX-512.

## Design

`internal/signature/comb` computes sB - hA for each signature from signed comb tables: 77 additions and 16 doublings,
against about 250 doublings without a table. It encodes all results with one inversion and compares them with the bytes
of R. Only on a mismatch does it decode R and apply the cofactor. The result is exact per signature. Evidence is always
verified by curve25519-voi, so a defect here cannot quarantine a signer. [signature-testing.md](signature-testing.md)
describes the tests. The figures below are of the first version: [signature-avx2.md](signature-avx2.md) replaced the `mulx`
engine, and [signature-server-cost.md](signature-server-cost.md) changed the base table and the cache.

## Results

Mean µs per eight signatures on one core, in three consecutive runs of
`go test -run '^$' -bench . -cpu 1 ./internal/signature/comb`. Keys are Zipf over 20,000, messages are 90 to 330 bytes,
and caches are warm. The machine, a 32-vCPU AMD Zen 5 virtual machine, was overloaded by other work (load average 30 to
65), so compare within a run.

| Verifier | Batch of 8 | Batch of 256 | 256 forgeries | 256 with no cache |
|---|---|---|---|---|
| curve25519-voi batch, expanded keys | 257, 263, 208 | 157, 170, 133 | | |
| `generic` engine | 207, 199, 225 | 236, 184, 184 | 328, 236, 275 | 416, 341, 355 |
| `mulx` engine | 134, 133, 135 | 116, 116, 132 | 189, 178, 180 | 333, 382, 343 |
| `ifma` engine | 29.0, 24.2, 25.6 | 17.1, 20.8, 17.0 | 31.6, 25.8, 21.4 | 53.9, 64.7, 54.5 |

- The `ifma` engine took between 1/7.9 and 1/10.9 of the library's time at the same batch size. The goal was 1/6. The
  further goal of 12 µs was not reached: the lowest mean was 14.2 µs, in batches of 32 at a load average of 1.5.
- Uniform keys took 17.8, 20.8 and 18.7 µs. A 32 MiB cache, a third of the keys, took 24.5, 26.4 and 24.6 µs.
- A batch of nine signatures occupies 16 lanes, and took 54, 39 and 33 µs.
- Eight tables take 53 to 66 µs to build on `ifma`, and 666 to 775 µs on the other engines.
- The first batch of a process takes 1.3 ms, including the base table. With 1,500 keys, anonymous RSS grew by 8 to 9 MiB.

## Each choice by itself

`bench/signature/compare.sh` applies one patch per alternative and runs all builds at once on one CPU. Running them
consecutively failed as a method: the same binary gave 15.5 to 23.4 µs within seconds. Median µs, batches of 32:

| Change from the chosen design | Three rounds | Effect, from the last two rounds |
|---|---|---|
| None: key tables of 3 combs of 5 teeth (4.5 KiB), base table of 96 KiB | 18.5, 17.5, 17.7 | |
| No prefetch of table entries | 28.2, 28.4, 28.4 | +61% |
| crypto/sha512 instead of eight lanes | 23.6, 22.4, 22.7 | +28% |
| Decode every R; no shared inversion | 22.0, 21.3, 21.4 | +21% |
| Key tables of 1 comb of 6 teeth (3 KiB) | 23.0, 19.2, 19.9 | +11% |
| Key tables of 2 combs of 5 teeth (3 KiB) | 22.4, 18.9, 19.3 | +8% |
| Multiply by 19 with shifts and additions | 21.2, 18.6, 19.1 | +7% |
| Separate accumulators for the low and high halves of products | 18.9, 18.7, 19.0 | +7% |
| No huge pages | 23.2, 17.8, 18.3 | +2% |
| Key tables of 2 combs of 6 teeth (6 KiB) | 17.5, 17.6, 17.6 | none, for a third more memory |
| Base table of 384 KiB | 18.1, 17.1, 17.4 | -2%; rejected, as it takes over a third of the L2 cache |

## Failures and wrong guesses

- **Tables alone were expected to suffice without AVX-512.** On the field arithmetic of filippo.io/edwards25519 they
  only match curve25519-voi at batch 8 and lose at batch 256, where that library uses AVX2. Point operations in
  four 64-bit words with MULX and ADX, the `mulx` engine, took about 40% less time. The `generic` engine remains for
  other architectures, where the library has no vector code either.
- **The uncached path was expected to be far cheaper than building a table.** Both are dominated by about 250 doublings:
  55 µs without a table, about 80 µs to build one and use it. So a key is admitted the first time it is seen, and there
  is no frequency sketch. A clock with use counts protects frequent keys once the cache is full.
- **avo could not allocate registers** at first, because it treats the operands of a zeroing `VPXORQ` as live inputs.
  `VXORPS` has no such problem.
- **`GODEBUG=cpu.avx512ifma=off`** selects the `mulx` engine, but the Go runtime does not know that name and prints a
  warning. `GODEBUG=cpu.avx512f=off` does the same silently.

## Not measured

Intel CPUs, where `VPMULLQ` is slower and the shift variant may win, and arm64, which is only compiled. Splitting the
signatures of a partly filled group across lanes would shorten a batch of nine; it was not built.
