# Figures of earlier commits

These left the manual because they describe groups of five at the second release, a884166, or the commit that they name. Every run had TLS, fsync and all replicas on,
and passed the history checker. CPU is in µs per new certificate, summed over all verifiers. A list gives each of several runs.

| Name | Meaning |
|---|---|
| Separate machines | Shared AMD EPYC virtual machines with 4 vCPUs, and five verifiers on each. Those that were checked have AVX-512 IFMA. The network is tunnelled in software, with a round trip of at least 2 ms. |
| One machine | A quiet AMD EPYC virtual machine with 32 vCPUs and one disk, without AVX-512 IFMA |
| First release | Commit bbf142f, in which a coordinator is on every path |
| Reference | `bench/cmd/reference`: the same packets and one synchronous write, with no TLS, and 25 µs in place of the signature checks |

## Groups of six at 46fb59f9

`qcmesh up --nodes N` and `qcmesh load --rate R --duration 5s --warm-up 3s`, on one machine with one disk for all nodes. Three rounds alternate the third release,
e26886b, in groups of five, with 46fb59f9 in groups of six. The third release's generator spaces its requests evenly; this one sends Poisson arrivals.
The host withheld 2 to 5% of the CPU time of a round, nearly all of it from 14,000 a second on. This release's clients check most signatures, which the generator's CPU includes.

| Certificates a second | Release | p50 ms | p99 ms | CPU | Generator's CPU, median |
|--:|---|---|---|---|--:|
| 333 | This | 1.3, 1.4, 1.4 | 2.8, 2.8, 2.6 | 2,018; 2,188; 2,084 | 795 |
| | Third | 2.7, 2.7, 2.4 | 4.6, 5.1, 4.7 | 7,483; 7,406; 6,857 | 613 |
| 3,000 | This | 1.8, 1.9, 1.8 | 3.5, 3.8, 3.9 | 790, 791, 788 | 498 |
| | Third | 5.6, 5.5, 5.5 | 10.4, 8.9, 8.5 | 1,653; 1,615; 1,666 | 452 |
| 14,000 | This | 3.2, 5.4, 3.3 | 6.6, 20.3, 6.5 | 413, 396, 404 | 376 |
| | Third | 7.3, 9.7, 11.8 | 12.0, 15.4, 24.2 | 835, 810, 784 | 276 |
| 22,000 | This | 5.0, 4.9, 4.2 | 16.7, 9.5, 8.5 | 370, 375, 386 | 354 |
| | Third | 16.4, 11.3, 15.8 | 32.0, 20.4, 30.1 | 640, 657, 632 | 172 |
| 40,000 on 60 verifiers | This | 65, 26, 26 | 250, 84, 78 | 372, 373, 370 | 250 |
| | Third | 364, 237, 314 | 4,545; 2,126; 4,336 | 712, 639, 641 | 93 |

In three further alternating rounds of [`cmd/compare`](#one-machine) `--parts saturation`, one group sustained 49,800, 49,900 and 49,900 a second, and the etcd peer 27,300, 37,600 and 40,600.

## 600 verifiers

`qcmesh load --rate 40000 --clients 2000 --warm-up 3s`, on 120 server and 80 load machines, at commit 5fa9322.

| | Seconds | p50 ms | p99 ms | p99.9 ms | p99 of the load machines: best, median, worst | CPU | Mean RSS MiB |
|---|--:|--:|--:|--:|---|--:|--:|
| **Direct votes** | 300 | 3.0 | **8.5** | 20.5 | 6.3, 7.2, 49.5 | 1,575 | 82 |
| First release | 60 | 5.0 | 17.8 | 29.9 | 16.6, 17.7, 21.6 | 1,489 | 66 |
| Reference | 30 | 2.5 | 6.6 | 11.9 | 4.3, 5.6, 11.8 | 680 | |

The five minutes had p99s of 9.6, 7.7, 7.2, 7.5 and 11.0 ms, and the slowest of 12 million certificates took 134 ms. A conflict became stored evidence
in 25 ms at the median, and 57 ms at p99.

With `--rollover-at`, all 2,000 committees changed epoch at once. The seconds before had a p99 of 9 to 20 ms, the second of the registration 21 ms, and
that of the rollover 9 ms.

| Offered for 8 s, with a 4 s timeout | Verdicts in each second | p99 | Timeouts | CPU |
|---|--:|--:|--:|--:|
| Direct votes, 300,000/s | 265,000 to 286,000 | 4.0 s | 3.1% | 632 |
| Coordinated, 560,000/s | 525,000 to 565,000 | 2.1 s | 0.6% | 313 |

Both rates are just above the ceiling. The highest rates with a low p99 were not searched.

## 75 verifiers

15 server and 12 load machines in three sites, 2,000 clients and 5,000 certificates a second, which is the same load per verifier.
Three alternating rounds of 15 s, at commit 9145761.

| p99 ms | Direct votes | First release | Reference |
|---|---|---|---|
| Flat network | 9.7, 8.1, 8.0 | 17.7, 10.9, 12.4 | 8.2, 7.8, 8.9 |
| Sites 20 ms apart | 24.5, 25.6, 27.5 | 48.2, 48.8, 51.9 | 24.4, 26.0, 26.4 |
| The same with 1% loss between sites | 26.0, 26.0, 24.6 | 91.0, 92.9, 92.2 | 27.1, 25.5, 24.5 |
| CPU, flat network | 1,564; 1,618; 1,723 | 1,424; 1,478; 1,535 | 690, 696, 683 |

The other figures of this section are at commit 71de22b. Both commits gave each verifier four threads, where today's default there is one.

### Faults

Each fault hit the five verifiers of one machine for 10 s. The figures are for the five affected groups, whose healthy p99 was 5.8 to 7.2 ms.

| Fault | p99 ms during it | In its first 2 s |
|---|--:|--:|
| Killed | 7.9 | 10.8 |
| Restarting | 6.7 | 6.7 |
| Paused | 6.9 | 6.5 |
| Disk capped at 50 operations a second | 8.1 | 7.2 |
| Packets delayed by 50 ms | 6.5 | 6.2 |
| Refilling empty disks | 8.4 | 10.0 |
| A site's servers cut off, all groups; the reference had 9.8 | 11.2 | 10.9 |
| That site's return, all groups | 11.6 | |

All 15 machines lost power ten times under load, after a restore, a refill and a replacement. The mesh returned each time with no command, the slowest request
took 3.4 s, and `--audit` found all 216,000 acceptances.

A new client's first verdict takes six round trips, handshakes included: 625 to 636 ms at a round trip of 102 ms.

### Rates, receipts and sprays

240 clients, `--signers 2000 --committees 200`, runs of 5 to 8 s. Cells have CPU, and p99 in ms.

| Per group and second | Direct votes | The same with one thread | Coordinated | First release | Reference |
|--:|---|---|---|---|---|
| 100 | 2,964; 5.7 | | 2,669; 12.2 | 2,337; 11.2 | 1,149; 4.8 |
| 333 | 1,647; 6.3 | 1,515; 5.4 | | | |
| 1,000 | 975; 11.4 | 819; 10.0 | 935; 18.7 | 813; 20.5 | 441; 8.9 |
| 4,000 | 392; 420 | 375; 115 | 305; 83 | 282; 56 | 209; 16.6 |

At 333 a second, receipts added 13% and 10% to CPU, and 16% and 15% to p99, in two alternating pairs. Those figures omit the merge that precedes each signature, which
added a further 33 to 57% to CPU in three pairs on a shared machine. A spray of 5,000 conflicting certificates took the
p99 of its group's other keys to 8.7 ms, from 5.1 to 7.1 in the other seconds.

## One machine

`go run ./cmd/compare --server-cpus 0-15 --load-cpus 16-31 --duration 3s` in `bench/`, at commit 0a210ee. The peer is curve25519-voi with packed transactions
on a five-member etcd 3.7. A rate is *sustained* if every request is answered and p99 is under 250 ms.

| One group | Sustained per second | Times the peer | p99 ms at 20,000/s |
|---|---|---|---|
| Direct votes | 25,800; 42,700; 42,700 | 1.0, 1.4, 1.2 | 9.1, 9.0, 7.2 |
| Coordinated | 90,800; 115,100; 114,800 | 3.6, 3.8, 3.2 | 7.7, 6.4, 6.7 |
| Peer | 24,900; 30,200; 36,400 | | 15.0, 15.0, 16.4 |

Signature checks are 80% of an owner's CPU there, and IFMA makes them about three times faster. At three times their capacity, direct votes kept 40,000 to 43,500 a second.

| At commit 5abcb26, three alternating rounds: CPU | Direct votes | Coordinated | First release | Reference |
|---|--:|--:|--:|--:|
| 5 verifiers, 333/s | 1,929 to 2,160 | | 2,401 to 2,565 | 699 to 773 |
| 15 verifiers, 20,000/s | 837 to 844 | 344 to 346 | 790 to 795 | |
| 600 verifiers, 40,000/s, at a p99 of 146 to 190 ms | | 634 to 641 | 570 to 596 | |

2,700 idle client connections add 18 MiB to a verifier. After 15 s at 333 a second, a store has 1,020 bytes per decision, its registry included; the first release had 1,310.

### Interfaces

`go run ./cmd/interfaces --parts protocols` in `bench/`, at commit 43c23cc. These are closed loops of new certificates. Cells have two runs. A third, in which the host
withheld its CPUs, was up to six times slower.

| Interface | 7 signatures, 1 open: p50 ms | 128 open: thousands a second | The same in the first release | With 64 signatures |
|---|---|---|---|---|
| Go client, direct votes | 0.80, 0.82 | 28.8, 26.3 | | 9.1, 9.0 |
| Go client, coordinated | 0.84, 0.84 | 31.1, 27.8 | 35.8, 35.2 | 13.8, 13.7 |
| gRPC stream | 1.16, 1.08 | 33.1, 35.2 | 30.3, 29.0 | 7.1, 7.4 |
| gRPC unary | 1.24, 1.24 | 13.7, 14.2 | 11.2, 11.1 | 6.4, 6.7 |
| JSON, HTTP/1.1 | 1.32, 1.22 | 14.9, 16.8 | 16.1, 17.7 | 4.8, 4.5 |
| JSON, HTTP/2 | 1.47, 1.31 | 9.6, 9.8 | 9.7, 9.5 | 4.9, 4.9 |
| Gateway, gRPC stream | 1.15, 1.10 | 22.5, 22.0 | | 7.8, 8.0 |
| Gateway, gRPC unary | 1.23, 1.33 | 11.1, 11.9 | | 6.2, 5.7 |
| Gateway, JSON over HTTP/1.1 | 1.37, 1.16 | 18.4, 20.7 | | 5.9, 5.7 |

On one HTTP/2 connection the benchmark's own client is the limit. Python through the gateway has a p99 that is 0.6 to 0.8 ms above the Go client's, also with a paused
node (`go test ./test/gateway -run none -bench PythonAgainstGo -benchtime 1x`, five runs; the disturbed sixth had 3.2 ms).

When 20,000 signers equivocate within 3 s, all proofs are stored after 3.2 to 3.3 s, and unrelated keys have a p99 of 16 to 27 ms.

## A long history

`go run ./cmd/growth` in `bench/`, at commit 511ab25: five verifiers and 2,000 live epochs, medians of three rounds. The machine was heavily loaded, which inflates the times.

| | New | 700,000 epochs, pruned | The same, with a member changed daily | 700,000, never sealed |
|---|--:|--:|--:|--:|
| RSS, MiB | 26 | 29 | 36 | 84 |
| A day's `registry apply`, s | 0.39 | 0.45 | 0.59 | 1.04 |
| A new client's first verdict, ms | 14 | 14 | 14 | 14 |
| Restart, s | 0.12 | 0.20 | 0.24 | 0.62 |
| Refill of an empty disk, s | 0.3 | 12 | 15 | 13 |
| Slowest command but `restore`, s; largest, MiB | 0.4; 69 | 0.4; 72 | 0.6; 74 | 1.4; 190 |

With 7,000,000 pruned epochs, RSS was 32 MiB and a restart took 0.12 s. Among 200,000 signers, the first use of a committee takes 3 µs to 0.3 ms
(`go test -run '^$' -bench . -cpu 1 ./internal/model/lineage`).

## Goals that those commits missed

| Goal | Measured | Bottleneck |
|---|---|---|
| Half of the first release's p99 on 75 verifiers | 0.55 to 0.74 on a flat network, 0.51 to 0.53 between sites | The machines and the round trip: the reference does no better. |
| CPU within 1.3 times the reference, or 1.6 on one machine | 2.3; 2.7 | Five signature checks and other code that runs on cold caches |
| Half of the first release's CPU at 20,000/s | Coordinated only | Five signature checks |
| Receipts within 1.1 times the p99 | 1.15 | The client also checks three signatures, which adds 45% to its CPU. |
| Any flood keeps another identity's p99 under 25 ms | Up to 152 ms for unread replies, stalled bodies and scrapes | The flood shared the verifiers' CPUs; `journal/decisions/isolation.md` has each case. |
| First use of any committee within 5 ms | 38 ms if each member has eight or more roots in connected families | That shape needs a traversal. |
