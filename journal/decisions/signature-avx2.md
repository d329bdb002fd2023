# Signatures without AVX-512: one engine, two instruction sets

## Problem

Without AVX-512 a certificate cost a verifier 195 µs of CPU, and the goal was 150. The scalar `mulx` engine took 95 to
121 µs per eight signatures, and the goal for it was 60.

A signature is about 640 field multiplications. The test machine, a Zen 5 virtual machine at 3.2 GHz, sustains one
`VPMULUDQ` with one `VPADDQ` per 0.18 ns. In radix 2^25.5 a multiplication is 100 such pairs for four lanes, so the
products alone take 23 µs per eight signatures. Carries and table loads add about 40%, which gives a limit near 32 µs.

## Design

The AVX2 functions keep the layout of the IFMA ones: eight lanes of five limbs in radix 2^51. They process four lanes at
a time, split each factor at bit 26, and join the ten columns of a product into five limbs. By instruction count that is
within a few percent of a native ten-limb layout, whose additions cost twice as much. In return the point formulas,
decoding, table building, hashing, all Go code and the bounds proof exist once.

The scalar engine is now `bench/signature/variants/scalar-mulx.patch`.

## Results

Mean µs per eight signatures in three alternating runs of
`go test -run '^$' -bench Committees -benchtime 1x ./internal/signature/comb`, on a busy machine (load average 24 to 29).
Keys are cached.

| Certificates per batch | `mulx`, at 1889a98 | AVX2, at bf181de |
|--:|---|---|
| 1 | 125, 127, 113 | 84, 105, 91 |
| 8 | 82, 95, 104 | 50, 57, 60 |
| 32 | 108, 126, 118 | 55, 59, 63 |

Eight tables take 216 to 321 µs to build, against 548 to 855. A single certificate gains least, as nine signatures occupy
16 lanes. A batch of one signature costs as much as one of eight, and so more than it did on `mulx`.

| Step, in order | One addition on eight lanes, first percentile in ns | Batches of 8 certificates, µs |
|---|--:|--:|
| Multiplications inlined | 585 to 649 | 76 to 79 |
| Multiplications as subroutines, factors split once, constants as memory operands | 400 to 421 | |
| List scheduling in the generator | 396 to 412 | |
| Base table of 384 KiB instead of 96 | | 48 to 51 |

In `bench/signature/compare.sh`, the smaller base table costs 3 to 10%, crypto/sha512 costs 6 to 7%, and scheduling is
within the noise.

## Failures and wrong guesses

- **Inlining was expected to be fastest.** An addition of 2,521 instructions took 650 ns, although one multiplication by
  itself took 55. Deleting an arbitrary 5 to 8% of the instructions gave about 400 ns. That discontinuity points to the
  cache of decoded instructions; no hardware counter was read to confirm it.
- **avo allocates Y16 to Y31 when it runs out of registers**, and they need AVX-512, which no test on this machine would
  notice. `TestAVX2AssemblyNeedsNoAVX512` checks the text. The kernel tests and the ZIP-215 vectors also passed under
  `qemu-x86_64 -cpu Haswell-noTSX`.

## Not built, not measured

Counted on paper, 12 limbs with double-precision FMA need as many instructions as this design. Karatsuba saves under 10%,
and interval analysis cannot show that its subtractions do not underflow. No CPU that really lacks AVX-512 was timed.
