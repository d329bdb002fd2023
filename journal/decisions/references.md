# The reference systems

## Problem

Absolute figures from a shared virtual machine mean little: the same peer settings gave a p99 of 40 ms and, two minutes
later, 197 ms. So qcmesh's targets are ratios to two references, measured in alternation on the same CPUs. A ratio is only
as credible as its denominator, so the peer had to be tuned first.

All figures below come from a 32-vCPU AMD Zen 5 virtual machine with one virtio disk, servers on 14 CPUs and the generator
on 2, in 4 s runs after 1 s of warm-up. **Other builds and tests shared those CPUs and the disk throughout** (load average
7 to 40, and more after the 600-process runs). Differences under about 10% are noise. Each number is one run.

## Peer: choices made without a measurement

- Plain TCP, a one-byte reply, and no evidence, quarantine or lineage. All of these favour the peer.
- Writes go straight to the leader, through the generated gRPC stub, without the client library's retry layers.
- Every member's key is expanded at start, so there is no cache lock or miss. A batch takes what is queued and never waits.
- The value is the digest and the valid signatures, about 620 bytes, and every signature is checked. Storing only the digest
  and stopping at the threshold would be cheaper, but a conflict could then not be attributed to its signers.
- A packed transaction nests one put-if-absent per key. One flat transaction with all comparisons would fail as a whole on
  any re-check, and 5% of the traffic is re-checks.

## Peer: tuning

Packed, under overload. "Open" is the number of open transactions per verifier. Settings in the lower block apply to etcd only.

| Offered | Verifiers, open, pack | Other settings | Achieved per second | CPU µs | Of that, etcd |
|---|---|---|---|---|---|
| 40,000 | 5, 2, 128 | | 23,700 | 498 | 254 |
| 40,000 | 5, 2, 128 | `GOGC=400`, `GOMAXPROCS=2` | 25,000 | 447 | 229 |
| 40,000 | 2, 2, 128 | `GOGC=400`, `GOMAXPROCS=4` | 28,300 | 389 | 192 |
| 40,000 | 1, 4, 128 | | 26,300 | 430 | 232 |
| 40,000 | 1, 4, 128 | `GOGC=400` | 22,700 | 481 | 273 |
| 36,000 | 1, 8, 128 | | 31,200; 30,200 | 395; 392 | 180; 186 |
| 36,000 | 1, 8, 128 | `GOMAXPROCS=3` | 32,000; 29,200 | 380; 396 | 172; 184 |
| 36,000 | 1, 8, 128 | A: that and `GOGC=400` | 28,500; 29,100 | 419; 398 | 204; 184 |
| 36,000 | 1, 8, 128 | A, backend commit every 20 ms | 31,300; 30,000 | 383; 382 | 170; 174 |
| 36,000 | 1, 8, 128 | A, backend commit every 500 ms | 28,400; 29,600 | 405; 379 | 186; 171 |
| 36,000 | 1, 32, 128 | A | 31,000; 32,600 | 398; 372 | 175; 160 |
| 36,000 | 1, 8, 512 | A | 31,700; 32,200 | 388; 368 | 162; 150 |
| 36,000 | 1, 3, 1024 | A | 27,700; 31,600 | 361; 373 | 163; 149 |

At 20,000/s. The machine was much busier during the second run of each packed pair.

| Verifiers, open, pack | etcd settings | Achieved per second | p99 ms | CPU µs |
|---|---|---|---|---|
| 5, 1, 512 | | all | 49; 223 | 595; 590 |
| 1, 2, 512 | | all | 40; 197 | 546; 457 |
| 1, 4, 512 | | all | 50; 125 | 536; 470 |
| 1, 8, 512 | | all | 55; 193 | 543; 457 |
| 1, 4, 512 | `GOGC=400` | all | 58; 326 | 505; 434 |
| 1, 4, 512 | `GOMAXPROCS=3` | all | 50; 164 | 516; 414 |
| 1, 4, 512 | backend commit every 20 ms | all | 47; 122 | 532; 468 |
| 1, 1024, plain | | 13,600; 13,100 | overloaded | 779; 749 |
| 1, 1024, plain | snapshot every 100,000 entries | 13,700; 12,400 | overloaded | 789; 780 |
| 1, 256, plain | `GOGC=400` | 10,300; 13,700 | overloaded | 816; 768 |
| 1, 1024, plain | `GOGC=400` | 14,900; 16,100 | overloaded | 696; 690 |
| 2, 1024, plain | `GOGC=400` | 15,100; 17,200 | overloaded | 703; 694 |

Chosen: one verifier process, 512 certificates per transaction, 4 open transactions (2,048 for plain), `GOGC=400`, and a
backend commit every 20 ms. Only three effects were clearly above the noise. Packing doubles the rate. One verifier process
uses 10 to 20% less CPU than five, presumably because its batches are fuller. `GOGC=400` saves the plain variant 10%.

Wrong guesses: that five verifiers, like qcmesh's five nodes, would be a fair default, and that etcd's own flags would matter.
The packed peer uses only about 12 of its 14 CPUs. In a profile, signatures took 40% of the samples, and etcd's apply loop,
one goroutine per member, took 21%; that serial loop is the likely limit. If so, **the ratio of sustained rates grows with the
number of server CPUs**, and must be quoted with that number.

An earlier prototype reached 41,200/s at 409 µs (packed) and 24,300/s at 692 µs (plain) on 20 vCPUs. This peer matches those
costs, but did not reach those rates on 14 shared CPUs.

## Baseline

The [direct reference](direct-reference.md) has since replaced this program.

At 40,000 records a second:

| Processes | Variant | p50 ms | p99 ms | CPU µs |
|---|---|---|---|---|
| 5 | append, `GOMAXPROCS=2` (default) | 3.5; 2.9; 3.8 | 10.6; 7.1; 9.5 | 72; 87; 88 |
| 5 | append, `GOMAXPROCS=1` | 3.5; 3.2; 4.3 | 10.2; 8.6; 11.4 | 79; 81; 78 |
| 5 | overwrite a prewritten file | 2.0; 1.6; 2.4 | 5.9; 5.5; 9.8 | 90; 93; 85 |
| 600 | append, `GOMAXPROCS=2` (default) | 138 | 340 | 312 |
| 600 | append, `GOMAXPROCS=1` | 153 | 325 | 182 |
| 600 | overwrite a prewritten file | 111 | 206 | 315 |

The `GOMAXPROCS=1` runs limited the generator too. Appending is the default because prewriting moves half of the disk writes
out of the timed part, which a service that runs indefinitely cannot do. The default is thus a plain implementation and
not the disk's lower bound; `--prewrite-mib` comes closer to that.

## Definitions in the comparison

- A rate is sustained if every request is answered and p99 is under 250 ms. A 4 s run can pass that at 6% above capacity, so
  the comparison reports the achieved rate, which includes the time to drain the backlog, and not the offered rate.
- CPU at saturation is the lowest cost among the search's fully answered runs. The cost at the sustained rate would depend on
  latency noise: on the busy machine the plain peer sustained only 6,100/s, at 1,090 µs, but cost 734 µs under overload.
