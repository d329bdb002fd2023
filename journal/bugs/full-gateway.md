# A gateway at its connection limit delays new callers

**Found** by a model that tested the limit of 2,048 connections, which a884166 lacks. One unused connection delayed calls by 8 s. With 2,300 busy workers in an outage, 252 waited up to 14.7 s.

**Cause.** The table considered only the oldest idle connection for replacement, and that one was still expecting its first request. A busy connection is never replaced.

**Fix.** The table takes the first connection that it may replace. While a caller waits, every HTTP/1.1 response has `Connection: close`, so busy callers take turns.

**Cost.** Callers beyond the limit reconnect for each call. HTTP/2 callers are left alone, because a GOAWAY fails the calls that it overtakes in clients without retries. 2,048 connections that are all unused, or all busy with HTTP/2, still make a further caller wait: that is the documented limit.

**Test.** `TestConnectionThatExpectsARequestProtectsNoLaterOne` and `connectors/gateway_unused_connection_stalls_burst.py`. `TestResponseClosesItsConnectionOnlyWhileCallersWait`,
`connectors/gateway_pool_above_limit.py`, whose workers now reconnect after `Connection: close`, and `connectors/gateway_unused_pool_delays_calls.py` fail without the turns (14.7 s and 3.1 s).
