# With 2,000 clients, a group's restart delays calls for over ten seconds

**Found by** a measurement, `test/reproductions/recovery/run group_restart`. It is **open**. All runs below shared their machine, at a load average near 350.

**Cause.** The clients need 10,000 handshakes of about 1.4 ms. In that script they share one process with two CPUs, whose dials get one permit.
With the owners back at second 10, the p99 fell below 100 ms at seconds 23, 28 and 21. With eight CPUs for the clients it did so at second 13, in one run.

**Tried and failed.** A group's fourth and fifth dials waited behind all others of the process. The p99 fell to about 100 ms at seconds 24 and 21, beside 28 and 21
without that change. The difference is within the noise, so the change was dropped.

**Rejected.** Dialing only a majority: a client cannot tell a busy owner's handshake from a paused one's, so either all five are dialed under a backlog, or a paused owner delays calls.
Cheaper handshakes need ticket keys that outlive a restart, or the loss of the post-quantum key exchange.

The slow recovery after an overload was not examined.
