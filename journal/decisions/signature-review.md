# Signature review

A model-written review of `1161316`, by a model that wrote none of the product. **It found no way to make an invalid signature valid.**

## The AVX2 arithmetic

`TestLimbBounds` proves that nothing overflows, but only sampled inputs showed that the results are right. So a throwaway interpreter executed
`avx2_amd64.s` symbolically. Each register held an interval and a polynomial modulo p. A right shift introduced a variable q, and the matching
mask gave x - 2^k q, so every carry had to cancel exactly. A call erased all vector registers, which avo does not know about.

| Function | Shown for all inputs within the limb bounds |
|---|---|
| Add, subtract, multiply, one squaring, carry | The result is the expected polynomial, with limbs below 2^52. |
| `doublePoint`, `addPoints` | Each coordinate is its formula, with limbs below 2^61. |
| `addSelection` | The bounds and each product. Its transposition and sign selection were read, and rest on the tests. |

The largest sum is 2^63.58, the largest `VPMULUDQ` factor 2^30.32, and the largest limb of a product 2^60.06. No vector register is live across a
call, no product overlaps its factors, and every spill is inside its frame for any alignment. One changed shift count made the interpreter fail.

Checked by reading: the canonical reduction, point decoding, the comparison with R, scalar reduction and recoding, SHA-512 padding, unused lanes,
cache pinning and feature detection. Every function that Go calls ends with `VZEROUPPER`. None uses BP or R15, and ABI0 permits the use of R14 and X15.
On AVX2, 312,650 new cases (`-seed 987650000`) matched both reference libraries. The IFMA generator was read, but its output was not interpreted.
Nothing ran on a CPU without AVX-512.

| Defect | Fix |
|---|---|
| The key tables only omitted `MADV_HUGEPAGE`. A host with transparent huge pages set to `always` would still get the stalls in [scheduling.md](scheduling.md). | `MADV_NOHUGEPAGE`. This host uses `madvise`, so the test checks the mapping's flag; the gain was not measured. |
| The assembly equalled the generator's output, but nothing enforced that. | CI generates it and compares. |
| The five `key-table` variants in `bench/signature` no longer applied. | Their context is updated. |

## The audit's responses above 2 s

[independent-check.md](independent-check.md) suspected the driver. A throwaway server returned its monotonic clock at the start of the handler and at the
response. Seeds 301 to 304 then ran at once on four cores, with `--duration 35 --spray 500`.

Of 9,863 calls to running nodes, 101 took over 2 s by the driver's clock, up to 2,671 ms. **The slowest handler took 1,752 ms.** Three of those calls, in ms:

| Connection | Before the handler | In the handler | Until the driver read the response |
|---|--:|--:|--:|
| Reused | 1 | 1,703 | 807 |
| New | 162 | 1,701 | 808 |
| New | 1,015 | 854 | 711 |

The driver's one thread stalled for up to 904 ms. It also terminated TLS for every peer connection. In a profile of one run's stalls, the largest attributed costs were
TLS handshakes, socket writes, garbage collection and `spawn`; 43% had no JavaScript frame.

The client now has its own thread, and times the handshake and the response separately. The figures now include partitioned nodes, which must answer too.
The times that the checks use, the timeouts and the workload are unchanged, and the old figure is still printed. Slowest values, in ms:

| Seed | Meshes on four cores | Handler | Response | Handshake | With the driver's delay |
|--:|--:|--:|--:|--:|--:|
| 301 | 4 | 1,730 | 1,732 | 608 | 2,398 |
| 302 | 4 | 1,745 | 1,864 | 447 | 2,219 |
| 303 | 4 | 1,741 | 1,881 | 403 | 2,604 |
| 304 | 4 | 1,748 | 1,768 | 393 | 2,228 |
| 305 | 1 | 1,748 | 1,765 | 170 | 1,902 |
| 306 | 1 | Unmodified server | 1,809 | 328 | 1,877 |

No response time was below its handler's time in 13,896 calls, so the new figure hides no handler time. Handshake plus response reached 2,022 ms in seed 303:
a verifier's 2 s cannot start before it has the request. No run had a violation, and each caught 26 of 26 doctored records. The audit still reports these times
without judging them, because a busy host can use up the 300 ms of slack.
