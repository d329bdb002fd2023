# Testing the signature kernels

## Problem

A wrong accept loses money, and the typical defect of field arithmetic, a lost carry or an oversized limb, occurs on
so few inputs that random signatures never reach it. IFMA makes this worse by ignoring the bits of a factor above 52.
Agreement with other libraries is therefore necessary but not sufficient.

## Methods

| Risk | Test |
|---|---|
| A limb exceeds its bound | `TestLimbBounds` runs an interval analysis on the committed assembly, and fails on any instruction that it does not model. It reports each of six injected defects. |
| A rare carry is lost | Field operations, point operations and the scalar reduction are compared with math/big on words at their boundaries. |
| The rules differ from ZIP-215 | `TestMatchesReferences` compares with curve25519-voi and ed25519consensus: small-order, mixed-order, non-canonical and off-curve points, s around and above L, flipped bits, and batches of 1 to 512. The 196 small-order vectors have their own test. |
| One lane affects another | One forgery at each index of each batch size up to 17, and one valid signature among forgeries. |
| A table is replaced while in use | The reference test shares a 40-key cache among its goroutines; the cache has deterministic tests too. |
| A table is all zero | Every coordinate becomes 0, which would encode as 32 zero bytes and match that R. The shared inversion panics on z = 0. |

A proof inside the generator would have been shorter, but it would not cover register allocation, and it would not
run with the main module's tests. The analysis proves bounds only; the comparisons check that the values are right.

## Long runs

Each run is `go test ./internal/signature/comb -run MatchesReferences -timeout 0` with the flags below. Neither found a
difference from either library.

| Flags | Cases | Valid | Time |
|---|---|---|---|
| `-cases 100000000 -seed 1000 -verifiers 'ifma\|mulx/capacity=4000'` | 104,580,326 | 62,226,774 | 31 minutes on up to 12 cores |
| `-cases 3000000 -seed 1000000` (all three engines, three cache sizes) | 3,130,372 | 1,867,238 | 13 minutes on up to 2 cores |

The first run started before the generator gained the wrong-sign cases described below; the second includes them. Both
ran the same kernels. `FuzzVerifyBatch` ran for only 40 seconds, without a failure.

After the [AVX2 functions](signature-avx2.md) were added and the IFMA ones reordered, the run was repeated as 100 processes with
`-cases 1000000 -verifiers '(ifma|avx2)/capacity=(0|4000)'` and `-seed` from 2000000 to 2099000 in steps of 1000. It found no
difference in 102,340,343 cases, of which 60,999,735 were valid, and took 51 minutes on 8 shared cores.

## Mutation testing found two gaps

Twelve single-line defects were injected, such as accepting s = L, a cofactor of 4, or ignoring a failed decoding.

- **Dropping the sign bit from the vector encoding passed every test**, although it accepts -R in place of R. The
  generator flipped that bit after signing, which also changes the hash, so the signature was rejected for another
  reason. Valid signatures still passed through the mismatch path. `TestComparesEveryBitOfR` now flips each bit before
  signing, and the generator does so for the sign bits.
- **Leaving a reassigned cache slot marked as ready** was detected in one run of two, as it needs a race. It now has a
  deterministic test.

The tests now detect all twelve. Neither gap hid a defect in the product. The race detector does not observe the tables,
which are outside the Go heap, so only the tests above cover their reuse.
