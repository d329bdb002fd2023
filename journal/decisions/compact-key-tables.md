# Key tables of 1.5 KiB

## Problem

A [prechecking client](client-prechecks.md) checks only signers whose tables it has. With tables of 4.5 KiB, its 32 MiB held 7,000 of the 20,000 signers. At saturation, the owners then
checked 21 to 22% of the certificates, against 8 to 11% with a client that checked everything. The owners' own tables took 91 MiB each, which was part of a missed memory goal.

## Options

`BenchmarkCommittees` on a loaded Zen 5 machine, both builds at once on one CPU, three rounds. Cells have µs per eight signatures unless stated.

| | 3 combs of 5 teeth: 4.5 KiB, 16 doublings | 1 comb: 1.5 KiB, 50 doublings |
|---|---|---|
| AVX2, one certificate | 45, 46, 46 | 55, 55, 56 |
| AVX2, eight certificates | 35, 35, 35 | 42, 42, 44 |
| IFMA, one certificate | 21, 23, 29 | 24, 27, 33 |
| IFMA, eight certificates | 13, 14, 14 | 15, 15, 16 |
| AVX2, one certificate, a new verifier's first 40,000 | 59, 61, 63 | 62, 63, 65 |
| The same, p99 in µs per certificate | 354, 357, 380 | 227, 228, 236 |
| Eight tables, AVX2 and IFMA, one run | 119; 38 | 75; 24 |

The second column includes two further changes, which were not timed separately. The base table has one comb and 192 KiB, since it shares 50 doublings. And building skips the unused lanes and the t coordinate of its doublings.

A build with both geometries, the small one for clients only, was also written and passed the tests. It needed a parameter in the cache and in both engines.

## Decision

One small geometry. A check costs 12 to 20% more, but owners now check about one certificate in ten, and each saves 59 MiB. Building a small table and using it once takes as many doublings as the
fixed-window method for a key without a table, so that method is deleted. The losers are callers whose every certificate the verifiers check: receipts, gRPC and JSON at a verifier, and listings.
`bench/signature/variants/key-table-3x5.patch` has the earlier geometry.

## What is left

The checks already use eight lanes, a shared inversion and SHA-512 in lanes, and are now about 10% of an owner's CPU at 3,000 a second. These were counted on paper, and not built:

| Option | Why not |
|---|---|
| A random linear combination of a certificate's signatures | It saves the 22 additions of the base point, but each R then needs a square root, worth about 25, and about 33 additions. |
| The same for keys without a table, with shared doublings | Up to 1.6 times faster, but the client leaves those certificates to the owners, who have tables. |
