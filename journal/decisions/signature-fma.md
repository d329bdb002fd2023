# Signatures without IFMA: fewer lanes, double precision, one inversion

## Problem

Without IFMA, signatures were 70 to 80% of an owner's CPU. A certificate has 7 to 11 of them, so at low rates the engine computed 12.8 lanes for 9
signatures on average, and then inverted z in all eight lanes by 254 squarings.

## Design

- **Unused lanes.** Additions, doublings and SHA-512 take a lane count, and the AVX2 loop stops after four lanes if it can: 10.4 lanes on average.
- **Double precision.** Two FMAs and a subtraction give both halves of a 51-bit by 51-bit product, as doubles with fixed exponents. Their bit patterns are
  summed as integers. A multiplication has 145 vector operations instead of about 226, and 183 instructions instead of 246; a squaring has 131 instructions
  instead of 162. The layout and the formulas are unchanged. `generator/avx2.go` has the identities.
- **One inversion.** Six multiplications combine the lanes, and scalar division steps invert the product. The result is multiplied back and compared with 1.

A product must not exceed 2^103, so the bound of an `Element` fell from 2^52 to 2^51 + 2^18, which every function already kept. The one factor above it was the
negated 2dxy of a table entry; the sign now goes to the other factor, before its carry. `TestLimbBounds` now also proves that each floating-point instruction is part
of the exact sequence, in any rounding mode. `TestMatchesReferences` found no difference in 2.5 million new cases on both instruction sets.

## Results

An Ice Lake virtual machine at 2.8 GHz, overloaded by other work (load average 50 to 165 on 32 vCPUs). All four builds of a round ran `BenchmarkCommittees` at
once on one CPU, so compare within a round. Cells have µs per eight signatures with cached keys, in three rounds.

| Change, in order | AVX2, 1 certificate | AVX2, 32 certificates | IFMA, 1 certificate |
|---|---|---|---|
| Before | 83, 115, 101 | 67, 79, 89 | 34.4, 36.8, 41.6 |
| Unused lanes skipped | 73, 91, 91 | 67, 79, 88 | 34.5, 36.6, 42.5 |
| Double precision | 58, 68, 80 | 56, 65, 66 | 34.5, 37.1, 42.4 |
| One inversion | 51, 59, 73 | 55, 66, 66 | 33.4, 34.5, 41.1 |

For one certificate without IFMA, the changes gain 11 to 21%, 12 to 26% and 9 to 13%. In large batches only the second counts, with 17 to 26%.
[key-tables.md](key-tables.md) has the figures of whole verifiers.

## The limit

Four signatures take 73 additions of about 1,400 vector operations and 16 doublings of about 1,100. With three vector ports that is 29 µs per eight signatures,
down from 40. The best sample was 46 µs, with hashing and selection, on cores whose other hardware threads were probably busy. In large batches the multiplications are 55% of
the time, the rest of an addition 20%, doublings 12%, SHA-512 5% and digit selection 4%. At 1,000 certificates a second, signatures are now 43% of an owner's CPU.

## Rejected

| Option | Effect | Why not |
|---|---|---|
| Base table of 1.5 MiB, five additions fewer | 0 to 4%, one round | Cache misses probably take the gain. |
| Huge pages for the base table and the key tables | The signatures' share of a verifier at 333/s went from 32 to 35%, or from 25 to 24% with IFMA; one run each | No gain |

Counted on paper, and not built:

| Option | Estimate | Obstacle |
|---|---|---|
| Karatsuba, 15 products | -7% of a multiplication | A product of differences exceeds its exponent's range by the carry's 2^18. |
| Two products in one FMA chain | -3.5% | It needs signed limbs, and more of the two floating-point ports. |
| The last one to three signatures divided among idle lanes | -6% for one certificate, -16% with IFMA | About 2% of a verifier, for a second schedule |
| Affine additions with shared inversions | -12% in large batches | The formulas are incomplete. |
| The double-precision code on AVX-512F | Up to -50% on CPUs that lack only IFMA | A third assembly file |

## Wrong guesses

- **Double precision had been dismissed** in [signature-avx2.md](signature-avx2.md), which counted only 12 limbs with exact products.
- **The scalar inversion was expected to take 1.3 µs.** With the lanes' multiplications it took 3.6 to 6.2 µs on this machine, so IFMA gains only 3 to 7%.

No AMD CPU was timed, nor one that really lacks AVX-512. `bench/signature/variants` has the replaced code as `integer-avx2` and `vector-inversion`.
