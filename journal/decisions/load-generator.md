# Load generator and checker

The generator must offer 400,000 certificates a second on the cores that the mesh uses, and no figure counts until every answer has
been checked. All numbers here are from a 32-core AMD EPYC virtual machine that was busy with other work (load average 14 to 58), so
they are pessimistic.

## Signing

Ten seconds at that rate need 38 million signatures.

| Option | Per signature |
|---|---|
| `crypto/ed25519` (`BenchmarkSign/standard`) | 29 to 33 µs |
| Nonces r, r+1, ...: one point addition, and one inversion per 512 (chosen at first; see [load-keys.md](load-keys.md)) | 1.0 to 1.3 µs |
| One fixed nonce per signer | Not built: every R would repeat, which no verifier sees in production. |

Related nonces reveal the private key, so the signer is unexported and takes only throwaway keys. The first plan had one nonce sequence
per signer. One per worker gives distinct signatures too, needs no sort by signer, and fills every inversion batch.

The benchmark flatters it. The whole preparation of 4.2 million requests took 17 to 18 s on 8 threads, or 3.1 µs of CPU per signature.
In a profile, 27% was `memmove`, which is where the fresh signature array is first written, 24% SHA-512 and 21% the nonce points.
Peak RSS, including the check, was 3.4 GiB.

## Pacing

An idle Go process rounds its timers up to a millisecond, and latency counts from the scheduled time. At 40,000 requests a second into
a function that answers at once, two alternating runs each:

| Timer | Median send lag | CPU per request |
|---|---|---|
| `time.Sleep` | 0.61, 0.70 ms | 4.2, 3.2 µs |
| timerfd, with a read deadline as a second timer, at most every 100 µs (chosen) | 0.15, 0.14 ms | 12.0, 12.6 µs |

That is a third of a core for half a millisecond less error in every figure. At 400,000 a second the cost was 3 to 6 µs per request, with
a p99 lag of 0.5 ms at load average 14 and 3.2 ms at about 50. Arrivals were evenly spaced at first, which hides queueing.
They are now sorted uniform times, which is a Poisson process with a fixed total, so tests still know the count.
With two of six nodes paused, 200 clients took 51 s to connect, because each batch of 8 waited 2 s for them. Now a majority paces the dials.

With real connections, 10,000 requests a second cost 44 µs each on 1 or 2 threads and 76 µs on 32. Of the latter, 36% was `write` and 28%
the scheduler: each request goes to a random client, so few share a system call. Sending bursts through one client would be cheaper, but
would hand the verifiers batches that 2,000 independent services do not. A rate of 400,000 has not been sent to a real mesh here.

A mistake: sprays first shared the pacers of the valid load. A spray of 500,000 fell 1.1 s behind its schedule, and the valid requests
showed a p99 of 1.1 s that arose in the generator. Sprays now have their own pacers. They still share the clients' connections, on purpose.

## Poison that leaves the load valid

Quarantine is permanent, so equivocating with ordinary signers would turn a long run into refusals. Each contested key has its own
committee with new signers. One of them also replaces a member of other committees, at most one per committee of the valid load, and valid
certificates always carry seven honest signatures. Such a certificate would reveal a late quarantine only in its weight. So probes carry six
honest signatures and the equivocator's, and one starts as soon as the conflict is answered.

## Checker

An operation is a pointer-free struct with member sets as bitmasks. The generator knows which signatures it forged, so the checker verifies
only those in evidence. Checking and summarizing 4.2 million operations took 1.8 s on 8 threads.

- The weight is recomputed from the evidence that the answer cites. Two rules then bound that evidence: it includes everything shown as
  stored before the request started, and only signers whose second statement was sent before it ended. No search over orders is needed.
- A request without an answer counts as sent for ever, since an abandoned attempt can arrive late.
- P5 needs no knowledge of restarts. Majorities intersect, so no two decided answers on a key can treat one member as eligible for
  different digests, even if they are concurrent.
- Within a shard, order is exact. Between shards, events within the clock skew are concurrent. A conflict and its probes therefore stay in one shard.
