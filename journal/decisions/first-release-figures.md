# Figures of the first release

This was docs/performance.md at bbf142f, less its title. Its figures describe the design with a coordinator on every path.

Every run has TLS, fsync and five replicas on, uses the default mix of [`qcmesh load`](../../docs/testing.md) unless stated, and passed the history
checker. Latency runs from the scheduled send time. CPU is summed over all verifiers, per new certificate. A rate is *sustained* if every
request is answered and p99 is under 250 ms. Figures without a range are single runs.

All machines are shared AMD EPYC virtual machines with AVX-512 IFMA. Repeats differ by 15% or more.

| Name | Hardware |
|---|---|
| One machine | 32 vCPUs (Zen 5), one virtio disk with ext4 |
| Fleet | 120 machines of 4 vCPUs with five verifiers each, and 25 or 50 load machines of 4 vCPUs. The network is tunnelled in software, with a round trip of at least 2 ms. |

## 600 verifiers on the fleet

`qcmesh load --rate 40000 --clients 2000 --duration 440s --warm-up 10s` in 25 shards, at commit 0e8326f. The table covers the first 300 s, and the faults
below followed. The reference is [plain replication](../../bench/README.md) of 700 bytes for 30 s on the same machines, with no TLS, signatures or coordinator.

| | p50 ms | p99 ms | p99.9 ms | Maximum ms | CPU µs, whole run | Mean RSS at its end |
|---|--:|--:|--:|--:|--:|--:|
| qcmesh, 12 million certificates | 5.5 | 16.7 | 28.0 | 233 | 1,490 | 83 MiB |
| Plain replication | 6.6 | 25.3 | 63.3 | 209 | 2,090 | |

The worst second had a p99 of 27 ms. On another set of such machines, commit 8a6c520 had a p99 of 19.9 ms against the reference's 13.0.
A group sees only 333 certificates a second, so thread wake-ups and 4.5 syncs per certificate are nearly all of the CPU.

| From a conflicting request to stored evidence | p50 ms | p99 ms |
|---|--:|--:|
| That run, faults included | 30 | 68 |
| 50 s with `--equivocator-committees 100 --conflict-rate 2` (8a6c520) | 32 | 55 |
| 62 s in which a site is cut off (8a6c520) | 41 | 150 |

### Under faults

The figures are in ms, for the requests of the affected groups. A fault lasts 8 to 20 s. The first four hit nodes that were among the four busiest.
No valid request went unanswered.

| Fault | Healthy p99 | p99 during it | Worst second's p99 | Slowest request |
|---|--:|--:|--:|--:|
| A node is killed | 29 | 14 | 20 | 43 |
| A node is paused | 16 | 23 | 27 | 37 |
| A disk is capped at 50 operations a second | 15 | 16 | 21 | 31 |
| A machine's packets are delayed by 50 ms; see below | 17 | 137 | 168 | 184 |
| A registry owner is killed | 13 | 14 | 18 | 170 |
| 5,000 conflicting certificates hit one key within a second | 15 | 17 | 17 | 23 |
| One of three sites is cut off | 17 | 26 | 37 | 131 |
| That site returns | 17 | 24 | 52 | 256 |
| Six machines lose power (8a6c520; ranges of seconds) | 11 to 23 | 15 to 29 | 29 | 51 |

The goal is twice the healthy p99. The delayed machine needs the hedging of commit 104c69b, which was measured only on ten machines with 400 clients. There it
gives 15 to 31 ms, where 0e8326f gives 104 to 143. A hedged request waits about one tail latency, so on a quiet network a paused or delayed node costs 2 to 2.5 times.

### Scaling

2,000 clients for 8 s, with one server machine per group and a 4 s timeout, at commit 8a6c520.

![Sustained rate against the number of groups](scaling.svg)

| Groups | Sustained | p99 ms | Per group | Next rate tried |
|--:|--:|--:|--:|---|
| 5 | 29,800 | 155 | 5,960 | 35,000: p99 286 ms |
| 30 | 198,000 | 142 | 6,610 | 260,000: p99 414 ms |
| 120 | 629,000 | 151 | 5,250 | 660,000: p99 325 ms, and 245 timeouts |

The full mesh reaches 88% of linear from 5 groups, and 79% from 30. Its busiest group carries 1.2 times the mean. The ceiling is CPU spent
on packets: the sampled machine was 12% idle, two thirds of its work was in the kernel, and the tunnel used nearly as much as its five verifiers.
At 800,000 offered, goodput was 732,000 to 800,000 in each second. At 1,600,000, where the generators fell behind, it was 738,000 or more.

## One group against etcd

`go run ./cmd/compare --server-cpus 0-15 --load-cpus 16-25` in `bench/`, on one machine at commit b5b3055. The peer is curve25519-voi
with packed transactions on a five-member etcd 3.7. Each figure is the median of three alternating rounds, with the worst in parentheses.
A ratio compares figures of one round.

| Measure | qcmesh | Reference | Ratio | Ratio on a busy host | Goal |
|---|--:|--:|--:|--:|---|
| CPU µs at saturation | 61 (61) | Peer 347 (350) | 0.17 (0.18) | 0.18 (0.19) | 0.2 |
| Highest sustained rate | 228,400 (227,900) | Peer 39,800 (39,500) | 5.7 (5.7) | 5.9 (5.7) | 5 |
| p99 ms at 20,000/s | 4.3 (7.7) | Peer 22.9 (28.4) | 0.25 (0.27) | 0.10 (0.14) | 0.2, met in 4 of 6 rounds |
| p99 ms at 40,000/s | 5.2 (8.5) | Plain replication 4.5 (4.7) | 1.8 (2.2) | 2.1 (3.4) | 1.5, not met |
| CPU µs without AVX-512 | 118 (124) | Peer 347 (350) | 0.34 (0.36) | 0.30 (0.33) | 0.5 |

The busy-host column repeats the comparison at 70119e1, with 12 load CPUs, when both systems ran at about half speed: qcmesh sustained
118,800/s at 103 µs, and the peer 20,100/s at 592 µs. At 104c69b the first two ratios are 0.17 (0.18) and 6.4 (5.8), with 208,100/s against 32,300.

| µs per 8 signatures, 20,000 keys, three runs | One certificate | 32 certificates |
|---|--:|--:|
| AVX-512 IFMA | 20 to 24 | 13 to 17 |
| AVX2 | 67 to 96 | 52 to 53 |
| curve25519-voi batch (309020d) | 220 to 230 | 151 to 153 |

The command is `go test -run '^$' -bench VerifyBatch -cpu 1 ./internal/signature/comb`, at 0293d11. [The registry's rules](rules-of-the-registry-log.md#cost) has the cost of lineage.

### Sprays and overload

Five nodes on one machine, with `--signers 2000 --committees 200`. The table has p99 in ms of the other keys, at 5,000/s, at commit 85c3c94.

| Spray within a second | Other seconds | 5,000 certificates, three runs | 500,000 certificates |
|---|--:|--:|--:|
| Conflicting | 1.7 to 1.9 | 2.1 to 2.6 | 14.1 |
| Forged | 1.7 to 3.1 | 1.8 to 2.0 | 9.2 |
| Replayed | 1.5 to 1.9 | 1.6 to 3.2 | 8.9 |

On three cores, which sustain about 40,000/s, `--rate 120000 --retry-without-backoff` gave a goodput of 43,000 to 46,500/s after the first second,
at 258 MiB RSS or less. Another client's p99 was back to 5 ms within 2 s of the end (c681aad).

## Many processes on one machine

At commit 104c69b. 32 cores and one disk bound these runs.

| Nodes | Clients | Rate | Seconds | p99 ms | Peer messages per certificate | Connections per node: peers, clients | Mean RSS MiB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 600 | 2,000 | 40,000 | 30 | 300, 263, 213 | 5.6 | 41, 400 | 55 to 59 |
| 600, plain replication | | 40,000 | 30 | 294, 309, 285 | | | |
| 600 | 16 | 40,000 | 10 | 179 | 5.8 | 37, 5 | 39 |
| 1,000 | 16 | 30,000 | 10 | 334 | 6.9 | 40, 6 | 35 |

The first two rows alternated, with the servers on 26 cores and the generators on the other six. The 2,000 clients ran in 18 shards with `GOMAXPROCS=1`.
Their slowest request took 1.1 to 2.2 s, against 0.5 s for the reference. The other rows pin nothing. Five nodes need 4.9 messages at 30,000/s and 9.9 at 333/s, where few replies are combined.

`qcmesh up` creates and starts 600 nodes in 4.1 s and 1,000 in 6.0 s. With 20,000 signers registered, a cold restart takes 5.3 and 9.2 s. The idle 600 use about one core.

| Stripes per committee, 600 nodes, commit f1abb7b | 1 | 8 | 32 | 120 |
|---|--:|--:|--:|--:|
| Busiest group over the mean | 20.7 | 3.1 | 1.4 | 1.1 |
| CPU µs | 732 | 730 | 806 | 809 |
| Mean RSS MiB | 37 | 41 | 45 | 48 |

The default is 48. More stripes balance better, but each adds a group that must answer before evidence is stored. A single committee with all 30,000/s on 8
groups had a p50 of 9.5 ms and a p99 of 518 ms.

## Growing history

Two groups share five machines of 4 vCPUs, 3 ms apart, at commit 190fef6. Each gets `--signers 11 --committees 20 --rate 2000 --conflict-rate 0` for the same 30 s, three times,
without a restart since its fill. Both have seen equally many load runs, because each run registers new signers.

| | 3.3 million decisions | 30 million |
|---|--:|--:|
| p99 ms | 11.7, 11.8, 13.2 | 11.8, 11.8, 12.3 |
| Mean RSS MiB | 59, 58, 60 | 72, 70, 70 |
| Disk per node, GB | 2.5 | 22.6 |
| Ready again after 10 s away, s | 0.5 (3139a02) | 0.3 |

RSS differs by 16 to 22%, where the goal is 20%. The first probe after a fill at 50,000/s had 62 and 112 MiB.

An empty disk is refilled with 23 GB on such machines, at commit 577928e:

| Refill, three runs | MB/s | Share of the network limit |
|---|--:|--:|
| Idle group | 152, 171, 186 | 40 to 49% |
| At 2,000 certificates a second | 133, 152, 183 | 35 to 48% |
| Link capped at 100 Mbit/s, over 12 s | 10.1 to 11.0 | 81 to 88% |
| Link capped at 20 Mbit/s, over 12 s | 1.6 to 1.9 | 64 to 77% |

The uncapped limit is 381 MB/s, the best of four runs with four TCP streams; the worst gave 243. `dd` gave 239 to 1,500 MB/s. So the first two rows miss the goal of half.
No single resource is known to be saturated; the refilled machine is about 60% busy.
Client p99 was 26 ms in the run that spanned the loaded refills, and 60 ms in its worst second. It was 8 to 9 ms on the settled group, so that misses the goal of twice normal.

Peers compare a refilled log for some minutes, and a cold start of the whole group waits for that: one took 3 minutes.
Emptying every node's page cache raised p99 to as much as 428 ms for 20 s (3139a02). Pruning took 21 GB down to 0.1 GB in 30 to 40 s (309020d).

## Each way in

`go run ./cmd/interfaces` in `bench/`, ten nodes on one machine at commit 309020d. These are closed loops.

| New certificate, 7 signatures | 1 open: p50 ms | 128 open: per second | CPU µs | Per second with 64 signatures | Goodput under overload |
|---|--:|--:|--:|--:|--:|
| Go client | 1.6 | 32,400 | 212 | 17,500 | 104% |
| Go client, forwarded | 1.8 | 22,800 | 284 | 15,300 | |
| gRPC stream | 1.9 | 23,900 | 222 | 11,100 | 99% |
| gRPC unary | 2.2 | 10,300 | 571 | 7,300 | 87% |
| JSON, HTTP/1.1 | 2.3 | 13,200 | 465 | 5,700 | |
| JSON, HTTP/2 | 2.8 | 7,900 | 785 | 3,500 | 72% |
| `qcmesh verify` | 18 | 810 | 4,940 | 580 | |

| Other requests | 1 open: p50 ms | 128 open: per second |
|---|--:|--:|
| Re-check | 0.5 | 78,600 |
| Old key from disk | 0.6 | 37,200 |
| Refusal | 1.2 | 42,700 |
| Forgery | 0.5 | 79,200 |
| Conflict, until seven signers are quarantined | 9.8 | 350 |
| `GetRecord` | 0.8 | 12,500 |

`qcmesh registry apply` takes 0.6 s for one committee and 6.6 s for 200,000 signers, during which the slowest request took 58 ms.
