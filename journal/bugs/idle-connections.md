# Idle connections made every call fail

**Found** by a tester, a model. From 4,914 HTTP/2 connections on, 0 of 6,000 calls succeeded at an idle verifier.

**Cause.** Connections and calls shared one pool of memory, and a denial evicted nothing.

**Fix.** Connections have their own pool. An identity with few connections replaces the longest idle HTTP connection of any identity. Streams are limited to 3,072, so idle ones cannot fill the calls' pool either. The script now has 6,000 of 6,000, at 377 MiB.

**Cost.** A verifier keeps about 4,096 HTTP/2 connections. Beyond that, clients connect again.

**Test.** `TestIdleConnectionsOfManyIdentitiesDenyNoConnectionAndNoCall`, and `capacity/idle_connections_deny_all_calls.sh`.
