# `evidence watch` stopped printing proofs

**Found by** the testers "reports" and "restore" and an earlier one, which are models (HANG-5, HANG-12, PROMISE-3).

**Symptom.** The watch went on running without output after a CA rotation, after the move of group 0, and for 940 s after its host got a new address. Started from a client directory during an outage, it exited.

**Cause.** It used a connection that was built for short commands: the CAs, the addresses and the sockets were those of its start.

**Fix.** A `follower` reads the files again every 3 s, asks the nodes for their addresses and revocations, and gives the watch new connections. The first connection takes the same path, so it also waits. One read lasts at most 15 s. Every command also pings a quiet connection, and closes it after 25 s of silence.
The first version waited for the next poll and for new connections in one `select`, whose random choice could keep the old ones for several failed reads. A rerun of `watch_after_ca_rotation` showed that. Each read now takes the newest.

**Cost.** A watch makes about 6 to 11 TLS handshakes every 3 s. A hung node delays its start by up to 5 s. If every node that it knows moves between two of its queries, it needs a new `config.json`.

**Tests.** `TestEvidenceWatchStartsInAnOutageAndFollowsACARotation`, `TestEvidenceWatchFollowsReplacedNodesUntilItsRevocation`, `TestPollUsesTheNewestObserverAfterAFailedRead`, `TestSilentConnectionFailsBeforeTheDefaultTimeout`; the reproduction `watch_keeps_dead_connections`, which needs root.
