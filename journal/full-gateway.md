# A gateway at its connection limit delays new callers

**Found** by a model that tested the limit of 2,048 connections, which a884166 lacks. One unused connection delayed calls by 8 s. With 2,300 busy workers in an outage, 252 waited up to 14.7 s.

**Cause.** The table considered only the oldest idle connection for replacement, and that one was still expecting its first request. A busy connection is never replaced.

**Fix.** The table takes the first connection that it may replace. The second case is **open**; `Connection: close` while a caller waits would probably end it.

**Test.** `TestConnectionThatExpectsARequestProtectsNoLaterOne` and `connectors/gateway_unused_connection_stalls_burst.py`. `open/gateway_pool_above_limit.py` is expected to fail.
So is `open/gateway_unused_pool_delays_calls.py`, in which 2,040 unused connections delay calls by 3.1 s.
