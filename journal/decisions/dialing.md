# One dialer, and lookups that no caller can end

**Problem.** Nodes, clients and commands each dialed in their own way, and each had a timer that included the name lookup. Scripts with a fake name
server (`test/reproductions/environment/`) showed the results:

| Environment | Result before | Cause |
|---|---|---|
| A host's first address drops packets | No connection in 40 s | Go gives each of two addresses 5 s. Any pending connect counted as packet loss, so the link was closed after 1 to 2 s, and the next dial began at the first address again. |
| The first name server is down | `status` showed running nodes as unreachable | The resolver's 5 s timeout equals the survey's. |
| The name server dies, and a node restarts | It was not ready in 40 s | No process kept an address. |

A wrong guess: we expected a 12 s lookup to keep a new gateway from ever connecting, because links close after 10 s. That part of the script already passed.

**Options.**

| Option | Outcome |
|---|---|
| Longer timeouts | Not built. They delay every recovery, and some resolver is always slower. |
| A cache with a lifetime | Not built. Go's resolver gives no TTL, and a lifetime delays a host's move. |
| Separate A and AAAA lookups | Not built. With search domains they can end at different names, and they lose the resolver's address order. |
| A lookup for every dial, shared and detached, with the known addresses after 50 ms | Chosen. A fast resolver still decides at once, and a dead one costs 50 ms per lookup. |

An old address is harmless, because TLS checks the node. So even "no such host" keeps it. When every known address refuses, the dial fails without
waiting for the lookup: otherwise a dead resolver would add 10 s to each redial of a restarting node.

A restarted node knows no address. It falls back to the source of each peer's authenticated connection, but not after "no such host", which would hide a mistake.

**Result**, one run each on loopback: a new gateway decided after 0.3 s with a silent first address, and `status` took 5.2 s and showed every node
with the first name server down.

**Large CA bundles** failed at the 16 KiB bound of a handshake, which protects a server from strangers. A dialer chooses its peers, so it now allows 80 KiB. Leaving
the CA names out of the handshake would need our own chain verification, so a node instead rejects a bundle that TLS cannot carry.
