# Majority reads failed on a slow network

**Found by** a tester, a model, with `evidence/majority_read_with_high_latency.py`.

**Symptom.** At a round trip of 1.2 s, certificates were decided, but `ListEvidence` was always unavailable.

**Cause.** A read had a fixed timeout of 1 s, after which its round was replaced and its replies were ignored.

**Fix.** A node measures the time to a majority of replies, also for rounds that have timed out. The timeout is four times that, between 1 and 8 s. An outage has no replies, so it does not lengthen the timeout,
as doubling after each failure would. The lookup of an unknown epoch keeps 1 s, because its hold has a deadline.

**Cost.** The first reads after the latency has risen still fail, and callers repeat them. If group 0 fails while it is slow, a read takes up to 8 s to report that.

**Tests.** `TestMajorityReadAdaptsToASlowNetwork`.
