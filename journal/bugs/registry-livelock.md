# The registry log livelocked on a slow network (HANG-4)

**Found by** the tester `evidence`, a model, with `evidence/registry_livelock_with_latency.py`.

**Symptom.** At a round trip of 300 ms, certificates were accepted, but no proof or seal was stored.

**Cause.** The backoff after a preemption was at most 200 ms, and an owner with an update or a marker ignored another owner's ballot.

**Fix.** An owner waits for the proposer that has begun the entry (`registrylog/contention.go`). The wait grows with the latency of its own phases,
and doubles with each new ballot. Proposals, majority reads and pulls are repeated with a backoff.

**Cost.** After a long contest for one entry, each failed owner delays the takeover by up to 4 s.

**Tests.** `TestCompetingProposersProgressAtAnyLatency`.
