# The cost of each protocol and each kind of request

`qcmesh load` uses only the Go client, so gRPC, JSON, the commands and the reads had never been timed.
`bench/cmd/interfaces` times them and checks every answer; [bench/README.md](../../bench/README.md) explains its tables.

The figures are from an otherwise idle 32-core AMD EPYC virtual machine **without AVX-512**, with ten verifiers of
three threads each. Before and after are commits eef6ac8 and 7d4e541, three alternating runs each, as the median and
(range). The changes were measured together; where two affect one figure, their shares are not known.

## 1. Goodput collapsed under overload over HTTP

One client keeps 6,144 requests open at one verifier, which admits 2,048, and retries each hold at once.

| Goodput, % of that at 1,024 open | Before | After | Holds per verdict, before and after |
|---|--:|--:|--:|
| Frames (unchanged, so this shows the noise) | 96 (91-97) | 86 (85-91) | 8.5, 8.7 |
| gRPC stream | 60 (57-60) | 92 (88-102) | 2.8, 0.25 |
| gRPC unary | 31 (27-35) | 71 (60-72) | 3.1, 0.39 |
| JSON, HTTP/2 | 36 (31-40) | 66 (66-69) | 2.0, 0.43 |

The first measurement, on four busy cores, showed 67 to 93% and hid the problem, probably because the client had no CPU
to spare for retries.

- Pausing the connection, as the framed protocol does, was not built. `net/http` owns the reads, and 200 µs per hold on
  each of 48 connections would still allow 240,000 holds a second.
- A queue per client ahead of admission was not built. Requests forwarded to a dead group would fill it and block healthy keys.
- Chosen: the holds of a client that is over its own limit are sent 1 ms apart, and at most 1 s late. An occasional hold is
  not delayed, so failover stays quick, and a delayed hold keeps its slot in a stream's window.

Unary calls still miss the goal of 80%. By the cost of a hold before the change (about 110 µs), the remaining holds explain
under a third of the extra CPU per verdict. The rest is not diagnosed; 48 connections and 6,144 goroutine stacks are suspects.

## 2. Sequential reads of the registry log took 50 ms each

Majority reads were spaced 50 ms apart, to protect the registry group from requests for unknown committees. That also
delayed each page of `ListEvidence` and of the log, which administrator commands replay. The average rate is the same now,
but 32 reads may start in a burst. A client that polls continuously still waits 50 ms, which is the p99 below.

Responses over 64 KiB were also compressed with gzip, although they are mostly keys and signatures. None is now.

| | Before | After | Changes |
|---|--:|--:|---|
| Empty `ListEvidence`, p50 ms | 51.1 (50.7-51.1) | 0.78 (0.75-1.24) | burst |
| One committee on top of 200,000 signers, seconds | 2.15 (1.93-2.52) | 1.29 (1.09-1.31) | both |
| Its CPU seconds per verifier | 0.23 (0.19-0.29) | 0.11 (0.08-0.11) | both |

The command still fetches and replays the whole log. A local snapshot would avoid that, at the price of another disk format
for a rare operation, so it was not built.

## 3. VerifyStream flushed once per response

Both directions now have a 16 KiB buffer, and a flush waits only while another result is ready. This was the first suspect, and
the smallest gain. With 128 outstanding, CPU per certificate fell from 297 µs (281-300) to 227 µs (220-253). The rate, 13,100
(12,700-13,200) and then 13,900 (12,600-14,600), changed by no more than the noise.

## 4. Nothing bounded HTTP requests

Admission counts a request only once it is parsed. A client could hold any number of requests with unfinished bodies forever.
Each identity now has 8,192 open calls and 256 streams per verifier, and calls have read and write timeouts.
An identity's idle connections are still bounded only by the five-minute idle timeout.

## No gain

`GOGC=800` was expected to help the allocation-heavy paths. gRPC unary took 508 µs (421-519) with it and 464 µs (424-465)
without; JSON over HTTP/1.1 took 434 µs (363-440) and 433 µs (402-454). In a profile of gRPC unary, system calls
had 23% and allocation 10%.

## Final tables

One run of commit 8283175, the fastest of three. In the other two, rates were typically 10% lower and at worst 33%. Those two
stopped at the large conflicts, on a bug in the benchmark: it expected a retry to wait for pending evidence, but a verifier
answers at once when the evidence is over a second old. After that fix (da65894, another machine of the same kind), three runs
of the last two tables passed. Their Go client rates with 128 outstanding were 25 to 50% lower at a similar CPU cost, and
the large file took 6.3 to 9.2 s.

| New certificate | 1: p50 ms | 1: p99 ms | 1: CPU µs | 128: per second | 128: p99 ms | 128: CPU µs |
|---|--:|--:|--:|--:|--:|--:|
| Go client, 7 signatures | 1.08 | 1.51 | 2450 | 31755 | 8.12 | 238 |
| Go client, one verifier, 7 signatures | 0.995 | 1.51 | 2534 | 16362 | 14.7 | 200 |
| Go client, forwarded, 7 signatures | 1.29 | 2.09 | 2751 | 27050 | 8.32 | 301 |
| gRPC stream, 7 signatures | 1.22 | 1.87 | 2935 | 14356 | 15.6 | 229 |
| gRPC unary, 7 signatures | 1.27 | 2.09 | 2909 | 9887 | 24 | 449 |
| JSON, HTTP/1.1, 7 signatures | 1.6 | 2.4 | 3280 | 9388 | 26.9 | 401 |
| JSON, HTTP/2, 7 signatures | 1.59 | 2.17 | 3295 | 6659 | 30.5 | 703 |
| `qcmesh verify`, 7 signatures | 14.4 | 16.6 | 8874 | 967 | 266 | 4313 |
| Go client, 32 signatures | 1.6 | 2.2 | 3217 | 10670 | 25.8 | 655 |
| Go client, one verifier, 32 signatures | 1.48 | 2.04 | 3201 | 4811 | 60.1 | 572 |
| Go client, forwarded, 32 signatures | 1.69 | 2.25 | 3273 | 10584 | 21.9 | 712 |
| gRPC stream, 32 signatures | 1.68 | 2.39 | 3586 | 3972 | 53.6 | 693 |
| gRPC unary, 32 signatures | 2.02 | 3.02 | 4058 | 3883 | 64.1 | 741 |
| JSON, HTTP/1.1, 32 signatures | 2.11 | 3.5 | 3702 | 3334 | 67 | 924 |
| JSON, HTTP/2, 32 signatures | 2.32 | 3.75 | 4166 | 3003 | 73.2 | 1065 |
| `qcmesh verify`, 32 signatures | 14.4 | 18.5 | 8434 | 933 | 272 | 5109 |
| Go client, 64 signatures | 1.95 | 2.69 | 3523 | 5563 | 49.7 | 1147 |
| Go client, one verifier, 64 signatures | 2.05 | 2.69 | 3831 | 2647 | 77.9 | 966 |
| Go client, forwarded, 64 signatures | 2.18 | 2.97 | 3769 | 6347 | 37.1 | 1140 |
| gRPC stream, 64 signatures | 2.12 | 2.91 | 4142 | 2134 | 92.9 | 1131 |
| gRPC unary, 64 signatures | 2.58 | 3.72 | 4799 | 2225 | 86.2 | 1141 |
| JSON, HTTP/1.1, 64 signatures | 2.79 | 4.5 | 4292 | 1883 | 111 | 1463 |
| JSON, HTTP/2, 64 signatures | 3.19 | 4.58 | 5212 | 1846 | 96.7 | 1619 |
| `qcmesh verify`, 64 signatures | 20.8 | 23.7 | 10526 | 656 | 304 | 6739 |

| Overload, no backoff | 1,024: per second | 1,024: CPU µs | 6,144: per second | 6,144: CPU µs | 6,144: holds per verdict | Goodput, % |
|---|--:|--:|--:|--:|--:|--:|
| Go client, one verifier | 19437 | 168 | 17420 | 202 | 8.89 | 89.6 |
| gRPC stream | 18434 | 191 | 19984 | 222 | 0.228 | 108 |
| gRPC unary | 14248 | 240 | 10743 | 353 | 0.328 | 75.4 |
| JSON, HTTP/2 | 9717 | 346 | 6253 | 539 | 0.451 | 64.4 |

| Request | 1: p50 ms | 1: p99 ms | 1: CPU µs | 128: per second | 128: p99 ms | 128: CPU µs |
|---|--:|--:|--:|--:|--:|--:|
| ListEvidence, before the conflicts | 0.874 | 51.3 | 1904 | 2745 | 53.2 | 115 |
| New, 7 signatures | 1.04 | 1.61 | 2409 | 28736 | 9.02 | 275 |
| Re-check, 7 signatures | 0.58 | 0.92 | 1176 | 38602 | 7.31 | 198 |
| Refusal, one signer missing, 7 signatures | 1.02 | 1.53 | 2564 | 33569 | 6.87 | 242 |
| Forged, 7 signatures | 0.602 | 1.19 | 1217 | 36245 | 7.12 | 215 |
| GetRecord, 7 signatures | 0.789 | 1.61 | 1634 | 13039 | 18.6 | 339 |
| Old key from disk, 7 signatures | 0.681 | 1.1 | 1520 | 27021 | 27.3 | 211 |
| Conflict, a proof per signer, 7 signatures | 9.61 | 11.4 | 48138 | 363 | 477 | 17968 |
| New, 32 signatures | 1.46 | 2 | 2903 | 10997 | 25.3 | 670 |
| Re-check, 32 signatures | 0.921 | 1.35 | 1460 | 11683 | 30 | 590 |
| Refusal, one signer missing, 32 signatures | 1.46 | 2.05 | 3032 | 10634 | 28.1 | 663 |
| Forged, 32 signatures | 1.18 | 1.69 | 1844 | 8332 | 58.5 | 756 |
| GetRecord, 32 signatures | 0.822 | 1.37 | 1653 | 9447 | 28.6 | 448 |
| Old key from disk, 32 signatures | 1.12 | 1.55 | 2118 | 8059 | 63.7 | 678 |
| Conflict, a proof per signer, 32 signatures | 26 | 29.8 | 109774 | 78.5 | 1591 | 92503 |
| ListEvidence, first page after the conflicts | 2.95 | 64.7 | 3999 | 1540 | 138 | 1196 |

| `registry apply` | Seconds | CPU seconds per verifier | Verify meanwhile: p50 ms | p99 ms | Maximum ms |
|---|--:|--:|--:|--:|--:|
| One committee | 0.573 | 0.0452 | 1.6 | 4.8 | 5.74 |
| 200000 signers | 5.79 | 1.69 | 1.62 | 20.1 | 37.1 |
| One committee after that | 1.33 | 0.102 | 1.39 | 4.68 | 4.97 |

The first `registry apply` replays the thousands of proofs that the conflicts left in the log.
