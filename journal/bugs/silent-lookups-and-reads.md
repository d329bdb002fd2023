# Lookups and reads kept connections whose packets were dropped

**Found by** a tester, a model. After a firewall forgot a gateway's connections, a new epoch was held for 10.6 s, and reads and health failed for 23.5 s.

**Cause.** Only attempts checked their links for a stall, and HTTP connections waited for a ping.

**Fix.** A lookup's timer makes the same check. On Linux, an HTTP connection fails once data is unacknowledged for 2 s.

**Cost.** A partition of over 2 s ends a call of `Client.Service` that sends during it with `unavailable`.

**Test.** `TestLookupReplacesStalledLinks`, `TestServiceClosesAConnectionWhosePacketsAreLost`, `clients/lookups_and_reads_keep_silent_connections.py`.
