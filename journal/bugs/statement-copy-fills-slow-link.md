# The copy of saved statements filled a slow link

**Found by** a tester of that copy, which is a model.

**Symptom.** An owner with 1,500 saved certificates restarted behind a link of 2 Mbit/s. It was ready, but held its calls for minutes on an idle mesh.

**Cause.** Each request had 64 certificates and was repeated every 400 ms, to and from four peers, so duplicates queued ahead of the next request.

**Fix.** The first request has one certificate. Each reply scales the next request's signatures toward a latency of 400 ms, by a factor of at most 2. After the first reply, a resend waits for twice the latency more, which doubles up to 8 s.

**Cost.** About six more round trips per copy, and a later resend of a dropped request. With a round trip above 400 ms, a request has one certificate. A refilled owner whose ring is full takes copies only for a minute, so on a slow link it can miss the newest.

**Tests.** `TestCopyOfStatementsFitsASlowLink`, `evidence/statement_copy_fills_slow_link.py`.

Another tester, a model, found that a request of one signature never grew at a round trip above 200 ms, so refills a minute apart lost statements (`evidence/statement_copy_never_grows.py`).
The size is now rounded up (`TestCopyOfSingleSignaturesGrowsBelowTheTargetLatency`).
