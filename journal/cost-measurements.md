# Cost against the second release

Each comparison has three alternating rounds, and each cell lists all rounds. Every run started a new mesh with default settings,
and no run had a violation. CPU is in µs per new certificate, summed over all verifiers. A rate is *sustained* if every request gets its verdict and p99 is under 250 ms.

Unless a figure says otherwise, it is from an AMD EPYC (Zen 3) virtual machine **without AVX-512 IFMA**, with 32 vCPUs, 128 GiB and one disk. It ran nothing else, but its host had other tenants.
"Zen 5" is a virtual machine of the same size with IFMA.

## One group, 2,000 clients

Commit 5015aae against a884166. 5015aae's `load`, with its client and Poisson arrivals, drove both versions. Every request was answered.

```
taskset -c 0-15 qcmesh up --directory m
taskset -c 16-31 qcmesh load --directory m --json --clients 2000 FLAGS
taskset -c 16-31 reference --rate 333 --duration 7s --server-cpus 0-15
```

| Load | Flags |
|---|---|
| 333/s | `--rate 333 --warm-up 5s --duration 7s` |
| First 5 s | `--rate 333 --warm-up 0s --duration 5s` |
| Rollover | `--rate 333 --warm-up 4s --duration 8s --rollover-at 3s`; the timed part includes the registration |
| 1,000/s | `--rate 1000 --warm-up 4s --duration 4s` |

| Load | Version | CPU | p50 ms | p99 ms | Mean RSS MiB |
|---|---|---|---|---|---|
| 333/s | 5015aae | 1,573; 1,646; 1,480 | 1.04, 1.10, 0.99 | 1.91, 2.00, 1.81 | 189, 192, 193 |
| | a884166 | 2,060; 2,495; 2,094 | 1.06, 1.49, 1.15 | 2.57, 3.11, 2.63 | 114, 113, 119 |
| | Reference | 1,122; 967; 913 | 0.94, 0.79, 0.72 | 1.54, 1.39, 1.25 | |
| 333/s, servers on CPUs 0-4 | 5015aae | 1,536; 1,492; 1,339 | 1.10, 1.00, 0.94 | 1.94, 2.32, 1.68 | 188, 195, 197 |
| | a884166 | 1,898; 1,921; 2,164 | 1.07, 1.12, 1.27 | 2.61, 2.96, 3.05 | 112, 115, 112 |
| First 5 s | 5015aae | 2,692; 2,797; 3,113 | 1.01, 1.03, 1.17 | 1.90, 2.08, 3.17 | 192, 195, 189 |
| | a884166 | 2,387; 2,700; 2,330 | 1.30, 1.57, 1.25 | 2.87, 3.49, 2.90 | 116, 105, 114 |
| Rollover | 5015aae | 1,787; 1,689; 1,734 | 1.03, 1.04, 1.08 | 5.01, 2.47, 3.44 | 198, 193, 204 |
| | a884166 | 2,447; 2,490; 2,396 | 1.26, 1.33, 1.31 | 3.82, 3.77, 3.41 | 102, 112, 120 |
| 1,000/s | 5015aae | 1,230; 1,190; 1,129 | 1.18, 1.03, 1.03 | 3.18, 2.41, 3.23 | 192, 195, 199 |
| | a884166 | 1,657; 1,617; 1,599 | 1.36, 1.43, 1.30 | 3.48, 4.32, 3.19 | 148, 140, 141 |

"First 5 s" follows the registration and the clients' handshakes on a new mesh. It is not a restart of nodes that have a registry, and it omits the CPU time before the first request.

## Saturation against the etcd peer

Commit 4d4011d, one group and 16 clients. A run has 1 s of warm-up, 4 s of load and a timeout of 2 s, and a search resolves 10%. In `bench/`:

```
go run ./cmd/compare --server-cpus 0-15 --load-cpus 16-31 --parts p99-20k,saturation \
    --systems qcmesh,qcmesh-coordinated,peer-packed
```

| Without IFMA | Sustained per second | Times the peer | p99 ms there | CPU there | p99 ms at 20,000/s | CPU at 20,000/s |
|---|---|---|---|---|---|---|
| Direct votes | 59,400; 54,200; 59,800 | 1.83, 1.32, 1.33 | 210, 49, 202 | 255, 272, 247 | 7.5, 6.1, 5.8 | 588, 575, 556 |
| Coordinated | 109,300; 138,600; 125,300 | 3.37, 3.36, 2.80 | 36, 43, 72 | 122, 100, 113 | 8.8, 8.9, 6.8 | 212, 188, 174 |
| Peer | 32,400; 41,200; 44,800 | | 77, 114, 126 | 438, 358, 331 | 128, 24.2, 14.7 | 617, 586, 562 |

The Zen 5 was otherwise idle, and its host withheld 587 s of CPU time in these 11 minutes. The command also had the system `qcmesh-portable`, which disables AVX-512.

| Zen 5 | Sustained per second | Times the peer | p99 ms there | CPU there | p99 ms at 20,000/s | CPU at 20,000/s |
|---|---|---|---|---|---|---|
| Direct votes, IFMA | 94,700; 104,200; 104,100 | 2.16, 2.22, 2.15 | 65, 36, 62 | 125, 123, 127 | 8.7, 4.1, 5.4 | 194, 185, 200 |
| Direct votes, no AVX-512 | 68,900; 69,000; 59,900 | 1.57, 1.47, 1.23 | 94, 75, 41 | 207, 211, 227 | | |
| Coordinated, IFMA | 190,300; 205,000; 190,100 | 4.34, 4.37, 3.92 | 90, 161, 63 | 61, 60, 60 | 18.3, 3.0, 4.1 | 139, 159, 157 |
| Peer | 43,800; 46,900; 48,500 | | 118, 247, 122 | 319, 293, 300 | 36.9, 16.5, 17.3 | 491, 522, 540 |

**All three goals were missed:** 3 times the peer for direct votes with IFMA, 2 times without, and 5 times for coordinated mode.
On the Zen 3, the median of direct votes rose from the 42,700/s of [saturation.md](saturation.md), but the peer's also rose from 30,200/s, for an unknown reason.

## 1,000 verifiers

Commit 4d4011d, 200 groups and the default 16 clients. The start delay lets the registration and the building of key tables end. It was 70 s for a machine's first run.

```
SERVER_CPUS=0-27 LOAD_CPUS=28-31 START_DELAY_SECONDS=60 bench/versions/measure.sh BINARY 1000 \
    --rate RATE --seed ROUND --warm-up 3s --duration 8s --timeout 10s [--coordinated]
```

The first two rows alternated with each other. So did the other four, on another machine of the same type and with `--timeout 3s`. Each version used its own `load`.
"Steal" is the CPU time that the host withheld during a whole run of about 85 s.

| Offered per second | Version | p50 ms | p99 ms | Unresolved | CPU | Total PSS, GiB | Steal, s |
|---|---|---|---|---|---|---|---|
| Direct, 10,000 | 4d4011d | 81, 92, 121 | 215, 199, 403 | 0, 0, 0 | 2,236; 2,208; 2,295 | 42.2, 42.2, 42.1 | 3, 30, 56 |
| Coordinated, 20,000 | 4d4011d | 89, 87, 113 | 239, 169, 222 | 0, 0, 0 | 1,308; 1,319; 1,292 | 42.3, 42.3, 42.3 | 3, 1, 18 |
| Direct, 13,000 | 4d4011d | 310, 171, 123 | 1,215; 432; 443 | 40, 0, 0 | 1,972; 1,862; 1,817 | 41.7, 42.1, 42.1 | 232, 28, 9 |
| | a884166 | 337, 316, 157 | 827, 685, 345 | 419, 277, 0 | 2,039; 2,034; 2,033 | 21.6, 21.9, 21.7 | 220, 59, 2 |
| Coordinated, 24,000 | 4d4011d | 3,024; 99; 100 | 4,597; 216; 208 | 96,167; 64; 29 | 2,273; 1,116; 1,124 | 42.5, 42.2, 42.3 | 123, 17, 7 |
| | a884166 | 234, 168, 107 | 509, 343, 234 | 181, 284, 44 | 1,041; 1,104; 1,140 | 20.1, 20.1, 19.9 | 107, 47, 4 |

**Coordinated mode sustained 20,000/s in all three rounds, and direct votes 10,000/s in two.** The slowest requests of those rows took 3.6 and 1.1 s.
The rate is not measurably above a884166's, and the memory is twice as large: a mean RSS of 56 MiB against 33 to 35.

These single runs of 4d4011d chose the rates. All had a timeout of 3 s.

| Offered per second | Achieved | p99 ms | Unresolved | CPU |
|---|--:|--:|--:|--:|
| Direct, 13,000 | 12,788 | 218 | 0 | 1,799 |
| Direct, 16,000 | 15,521 | 645 | 0 | 1,510 |
| Coordinated, 24,000 | 23,646 | 237 | 0 | 1,092 |
| Coordinated, 30,000, with a start delay of 85 s and much steal | 9,269 | 6,076 | 119,108 | 2,439 |
| Direct, 8,000 for 40 s, unpinned, with no start delay and much steal | 7,984 | 5,579; 126 to 144 in each second after the 27th | 54 | 2,808 |
| Coordinated, 20,000 for 40 s, unpinned, with no start delay | 19,939 | 767; 127 to 259 in each second after the 7th | 240 | 1,264 |

On the otherwise idle Zen 5, with IFMA, neither of the two rates tried was sustained. The start delay was 45 s, or 55 s in the first run, so some key tables may have been missing.

| Offered per second | Version | p50 ms | p99 ms | Unresolved | CPU | Total PSS, GiB | Steal, s |
|---|---|---|---|---|---|---|---|
| Direct, 16,000 | 4d4011d | 266, 392, 218 | 736; 6,050; 1,024 | 0, 0, 0 | 1,397; 1,713; 1,446 | 42.7, 42.7, 42.6 | 80, 54, 54 |
| Coordinated, 32,000 | 4d4011d | 115, 154, 122 | 255, 293, 269 | 0, 0, 0 | 800, 826, 808 | 42.1, 42.1, 41.9 | 106, 98, 34 |

**Coordinated mode can collapse near saturation, and that is not fixed.** In two runs, at 24,000/s and 30,000/s and with much steal, goodput fell to about 9,000/s and p99 stayed above 3 s for all 8 s.
Client connections per node rose from 4.5 to 14 and 16, and CPU per certificate doubled. a884166 did not collapse in its three runs.

A smaller mesh showed the same symptoms at 7643219: 250 verifiers on six CPUs with IFMA, and the generator on two. All verifiers got SIGSTOP from second 4 to 5.5 of the timed part.
Four such meshes ran side by side, and the client variants rotated among them. Without a pause, a mesh on tmpfs also decided 12,000/s. No run had a violation.

```
qcmesh load --coordinated --signers 500 --committees 200 --rate 9000 --seed ROUND --warm-up 2s --duration 12s --timeout 3s
```

| Stores | Client | Unresolved | Client connections per node | First second with p99 below 250 ms again |
|---|---|---|---|---|
| tmpfs | 7643219 | 11,106; 16,595; 9,186 | 32, 33, 33 | 11, none, 11 |
| | `checkCoordinator` never abandons | 1, 14, 0 | 12, 13, 13 | 7, 8, 7 |
| | No fallback to votes, and `ChooseCoordinator` ignores silence | 0, 0, 0 | 5, 6, 6 | 6, 6, 6 |
| | The patch | 4, 0, 0 | 8, 8, 9 | 7, 7, 7 |
| | Its stall detector alone, in later rounds | 19, 546, 0 | 11, 14, 10 | 7, 8, 7 |
| One shared disk | 7643219 | 34,478; 17,039; 46,817 | 33, 34, 33 | None |
| | No fallback to votes, and `ChooseCoordinator` ignores silence | 37; 10,245; 20,721 | 5, 8, 8 | None, 9, none |
| | The patch | 79; 15,492; 15,515 | 11, 18, 30 | None, 10, none |

**The fallback to direct votes prolongs the overload.** The timeout in `checkCoordinator` causes most of that, and `ChooseCoordinator` adds handshakes with the other owners.
The handshakes also delay the generator, whose p99 send lag reached 322 ms on tmpfs. On the disk, goodput often fell before the pause too, and a client without any fallback
still left requests unresolved. That second cause was not isolated, and nothing was repeated with 1,000 verifiers.

[The patch](../bench/rejected/keep-coordinators-in-a-stall.patch) has two parts:

- A stall detector. After 250 ms without a reply on any link, two groups fall back early. If their other owners are silent too, the rest keep their coordinators until a grace period after the stall.
  Alone, with a grace period of at most 500 ms, it gained nothing clear on the disk: 14,485 to 56,371 unresolved in six runs, against 11,344 to 58,277. In a traced run, most dials came after the grace period.
- A coordinator timeout of 1.25 s after eight late replies. Alone, it left 50,653 and 21,336 unresolved on the disk, against 62,031 and 25,295 without it, and 42,811 and 5,747 with both parts.

With one owner of every group paused for 3 s, on tmpfs, the slowest request took 1,562, 1,629 and 1,388 ms with the patch, and 1,425, 1,522 and 1,473 ms without. None was unresolved.

The patch is not applied. It recovered in only some runs on the disk, and both parts can delay a call whose coordinator has really failed: the detector if its probes reach groups that are down,
and the longer timeout whenever other coordinators are late. It passes the collector's tests, and has not run in the simulation.

## Against the baseline

Five verifiers, 16 clients and the default mix. Each version used its own `load`, and only that of 4d4011d has Poisson arrivals. The baseline 1182a4b has only coordinated mode.

```
export SERVER_CPUS=0-15 LOAD_CPUS=16-31
bench/versions/measure.sh BINARY 5 --seed ROUND --rate 5000 --warm-up 5s --duration 4s
bench/versions/saturate.sh BINARY INITIAL_RATE --seed ROUND
```

| | 5,000/s: p50 ms | p99 ms | CPU | Mean RSS MiB | Sustained per second | CPU there |
|---|---|---|---|---|---|---|
| 1182a4b, coordinated | 2.21, 1.91, 1.94 | 5.10, 3.91, 4.08 | 1,106; 991; 1,036 | 78, 78, 78 | 43,500; 39,600; 39,800 | 278, 294, 293 |
| a884166, direct votes | 1.53, 1.50, 1.56 | 4.60, 4.08, 4.69 | 1,219; 1,178; 1,228 | 158, 159, 160 | 46,000; 45,800; 45,800 | 326, 333, 334 |
| 4d4011d, direct votes | 1.62, 1.89, 1.87 | 3.72, 4.63, 4.34 | 514, 526, 544 | 168, 168, 171 | 55,800; 55,900; 50,800 | 266, 266, 286 |
| 4d4011d, coordinated | 1.59, 1.55, 1.85 | 3.31, 3.23, 3.82 | 415, 422, 441 | 168, 166, 167 | Not searched in these rounds | |

## The split into packages

Each pair of commits has only the split between them. [replica-ownership.md](replica-ownership.md) and [collector-ownership.md](collector-ownership.md) have their own runs, and `Admin` is not on a request's path.

```
bench/versions/measure.sh BINARY 5 --rate 3000 --signers 2000 --committees 200 --seed ROUND --warm-up 4s --duration 10s [--coordinated]
```

The verifiers had five CPUs. The rows with five rounds are from the Zen 5, which other work shared at a load average of 2 to 9. The last row had 3 s of warm-up and 8 s of load.

| Split | Mode | CPU before | CPU after | p99 ms before | p99 ms after |
|---|---|---|---|---|---|
| Registry log, b42701d to 8e71118 | Direct | 524, 528, 527, 509, 511 | 521, 491, 531, 476, 504 | 8.9, 8.3, 9.9, 8.5, 10.0 | 10.1, 6.8, 10.2, 9.5, 15.6 |
| Intake, e0e581a to 62d07aa | Direct | 549, 511, 546, 522, 551 | 499, 504, 523, 541, 544 | 12.0, 22.1, 11.1, 12.8, 11.8 | 11.9, 8.0, 8.4, 13.1, 10.5 |
| | Coordinated | 441, 421, 417, 391, 487 | 495, 472, 488, 460, 482 | 2.2, 4.1, 2.2, 1.6, 4.5 | 4.9, 7.1, 6.1, 2.5, 3.5 |
| | Coordinated, repeated with 62d07aa first | 457, 511, 440, 476, 498 | 423, 472, 464, 472, 479 | 3.6, 2.9, 2.3, 3.4, 4.8 | 2.2, 7.9, 2.6, 3.1, 3.3 |
| | Coordinated, on the quiet Zen 3 | 581, 600, 623 | 603, 585, 599 | 2.8, 3.0, 3.0 | 3.0, 2.6, 3.0 |

The third row looked like a regression of 12 to 18% in four rounds. Neither the repetition nor the quiet machine reproduced it.

## Interfaces

`go run ./cmd/interfaces --parts protocols --duration 800ms` in each version's `bench/`, with `--rows` for these rows. The first three were a separate comparison.
The p50 is with one open request, and the rate and CPU with 128. "Old" is a884166, and "new" is 4d4011d.

| 7 signatures unless stated | p50 ms, old | New | Thousands a second, old | New | CPU, old | New |
|---|---|---|---|---|---|---|
| gRPC stream | 1.21, 1.18, 1.11 | 1.15, 1.25, 1.31 | 31.5, 31.9, 31.1 | 31.2, 29.2, 29.1 | 165, 164, 168 | 151, 154, 158 |
| gRPC unary | 1.28, 1.34, 1.29 | 1.27, 1.39, 1.43 | 13.4, 13.6, 14.5 | 13.7, 14.4, 13.3 | 391, 372, 361 | 373, 356, 382 |
| gRPC unary, 4 connections | 1.33, 1.39, 1.29 | 1.25, 1.31, 1.40 | 22.0, 23.0, 21.3 | 23.8, 23.2, 22.7 | 268, 249, 267 | 235, 248, 251 |
| gRPC unary, forwarded | 1.50, 1.38, 1.31 | 1.36, 1.42, 1.41 | 11.8, 12.3, 12.5 | 12.0, 12.8, 12.2 | 885, 827, 841 | 786, 728, 752 |
| Go client, direct votes | 0.77, 0.80, 0.81 | 0.80, 0.70, 0.85 | 30.1, 29.3, 30.4 | 30.5, 32.2, 32.5 | 437, 444, 432 | 356, 340, 349 |
| Go client, coordinated | 0.83, 0.88, 0.84 | 0.89, 0.86, 0.86 | 23.2, 30.7, 31.1 | 26.1, 27.5, 28.9 | 163, 153, 166 | 111, 109, 104 |
| Go client, one verifier | 0.86, 0.81, 0.84 | 0.85, 0.79, 0.83 | 30.3, 33.3, 32.2 | 32.7, 31.9, 32.4 | 148, 123, 133 | 113, 108, 107 |
| JSON, HTTP/1.1 | 1.22, 1.20, 1.23 | 1.23, 1.21, 1.42 | 15.3, 18.6, 18.5 | 18.9, 20.6, 19.1 | 353, 283, 293 | 283, 264, 268 |
| JSON, HTTP/2 | 1.49, 1.48, 1.52 | 1.54, 1.36, 1.49 | 9.1, 9.8, 8.9 | 8.8, 9.4, 9.1 | 531, 479, 558 | 521, 480, 493 |
| JSON, HTTP/2, 4 connections | 1.51, 1.27, 1.39 | 1.60, 1.35, 1.45 | 16.5, 18.7, 18.7 | 18.5, 18.9, 18.8 | 335, 295, 299 | 296, 289, 290 |
| Gateway, gRPC stream | 1.16, 1.07, 1.05 | 1.08, 1.06, 1.13 | 21.4, 25.2, 25.0 | 23.9, 25.7, 24.3 | 583, 516, 521 | 443, 435, 457 |
| Gateway, gRPC unary | 1.33, 1.31, 1.34 | 1.40, 1.23, 1.29 | 11.2, 11.9, 10.9 | 10.7, 11.1, 10.9 | 879, 831, 870 | 798, 783, 768 |
| Gateway, JSON, HTTP/1.1 | 1.32, 1.25, 1.31 | 1.24, 1.16, 1.22 | 20.6, 21.7, 20.8 | 20.2, 21.4, 22.3 | 734, 703, 722 | 659, 650, 632 |
| Gateway, JSON, HTTP/2 | 1.38, 1.29, 1.39 | 1.63, 1.42, 1.34 | 9.5, 10.5, 9.7 | 9.7, 10.4, 9.7 | 911, 867, 915 | 816, 805, 790 |
| Receipt, Go client | 1.02, 1.00, 1.00 | 1.19, 1.00, 1.05 | 11.9, 11.2, 11.7 | 10.2, 10.1, 10.2 | 611, 629, 611 | 538, 544, 527 |
| Receipt, gRPC unary | 1.65, 1.68, 1.86 | 1.75, 1.79, 1.82 | 11.2, 11.2, 11.3 | 10.4, 10.7, 10.7 | 885, 851, 874 | 833, 820, 820 |
| Receipt, JSON, HTTP/1.1 | 1.72, 1.87, 1.67 | 1.90, 1.82, 1.73 | 10.1, 10.3, 9.9 | 9.4, 10.2, 9.6 | 953, 894, 923 | 858, 845, 843 |
| Receipt, gateway, JSON, HTTP/1.1 | 1.68, 1.73, 1.94 | 1.89, 1.88, 1.96 | 10.8, 11.6, 10.1 | 9.6, 9.9, 9.8 | 1,025; 989; 1,043 | 985, 999, 961 |
| 64: Go client, direct votes | 1.36, 1.25, 1.23 | 1.12, 1.10, 1.09 | 6.8, 9.0, 8.6 | 9.1, 9.2, 9.6 | 2,424; 1,984; 2,122 | 1,776; 1,760; 1,636 |
| 64: Go client, coordinated | 1.41, 1.42, 1.39 | 1.22, 1.29, 1.23 | 13.4, 13.8, 14.8 | 14.0, 14.9, 15.9 | 781, 681, 734 | 575, 588, 557 |
| 64: gRPC stream | 1.76, 1.59, 1.74 | 1.41, 1.60, 1.49 | 6.3, 7.0, 6.8 | 7.8, 8.3, 8.8 | 908, 823, 832 | 724, 688, 663 |
| 64: gRPC unary | 1.92, 1.95, 1.92 | 2.04, 1.86, 1.74 | 6.9, 6.6, 6.4 | 7.4, 7.2, 8.0 | 842, 843, 879 | 761, 787, 735 |
| 64: JSON, HTTP/1.1 | 2.07, 1.90, 2.14 | 2.10, 2.18, 2.07 | 4.7, 5.1, 4.9 | 5.4, 5.4, 5.5 | 1,184; 1,085; 1,116 | 1,057; 1,041; 1,000 |
| 64: JSON, HTTP/2 | 2.29, 2.36, 2.33 | 2.46, 2.32, 2.24 | 4.6, 4.9, 4.9 | 5.1, 4.5, 5.1 | 1,112; 1,015; 1,031 | 1,011; 1,043; 965 |
| 64: Gateway, gRPC stream | 1.86, 1.71, 1.72 | 1.76, 1.76, 1.67 | 7.5, 7.4, 7.7 | 7.8, 8.7, 8.7 | 2,500; 2,553; 2,552 | 2,290; 2,133; 2,066 |
| 64: Gateway, gRPC unary | 1.95, 1.94, 2.00 | 1.88, 1.77, 1.76 | 5.9, 6.3, 5.7 | 6.2, 6.4, 5.8 | 3,205; 3,055; 3,224 | 2,836; 2,735; 2,757 |
| 64: Gateway, JSON, HTTP/1.1 | 2.38, 2.21, 2.46 | 2.28, 2.09, 2.16 | 5.4, 5.9, 5.9 | 5.7, 6.4, 6.8 | 3,186; 2,982; 3,012 | 2,570; 2,657; 2,483 |

**Unary gRPC is not slower.** Two things have a lower rate in every round, mostly at less CPU in the verifiers: the gRPC stream by 1 to 8%, and receipts by 1 to 15%.
With receipts, the Go client's own CPU rose from 225 to 233 µs to 247 to 250. Neither cause was isolated.
