# At its descriptor limit a gateway decided, but stayed `NOT_SERVING`

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/gateway_at_descriptor_limit.py`.

**Cause.** The links for votes held every descriptor, and the HTTP dials of reads and health checks freed none.

**Fix.** Such a dial closes an idle link and tries again, up to four times. A vote's dial that finds no descriptor closes the idle HTTP connections, which would otherwise starve votes for a minute.

A caller's connection that finds no descriptor closes both kinds.

**Cost.** More handshakes, only at the limit.

**Test.** `TestHealthChecksAndVotesShareTooFewDescriptors`.
