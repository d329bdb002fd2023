# A slow group delayed a gateway's calls for other groups

**Found** by a tester, a model, before the release. A healthy group's calls took up to 15.7 s.

**Cause.** The [queue for bursts](gateway-burst.md) had one head per connection, and each verdict restarted the timeouts, so it grew.

**Fix.** Each group has its own queue, which never blocks a stream's reader. A group that lags behind another keeps the fixed deadline, or its requests would fill the connection's streams.

**Cost.** In a burst over several groups, a request with under 1,024 ahead of it gets a hold if it waits over 0.85 s. A burst beyond that for a slow group can still fill its connection.

**Test.** `TestSlowGroupDelaysNoOtherGroupAndAccumulatesNoRequests`.
