# The gateway

## Problem

Only the Go client routes to owners and avoids a failed one. A Python service that followed the docs had a p99 of 2.5 s, its
timeout, while one verifier was paused. A client library per language would repeat the most delicate code of the project.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Sharing with the verifier | Package `node/api` holds validation, limits and streams, over a `Backend` of two methods. A test compares both servers' errors. | A reverse proxy cannot use the client's routing. A second implementation would drift. |
| How long `Verify` takes | The client retries for 1.7 s, and the gateway returns the last hold. | One attempt has no failover. Retries until the caller's deadline break callers that expect an answer in 2 s. The price is that a hold for an unknown committee also takes 1.7 s. |
| No verifier answers | A `NO_MAJORITY` hold, and a log line with the cause | `unavailable` would give callers a second case with the same meaning. |
| Mode 0600 | `fchmod` before `bind` | `chmod` afterwards leaves an interval; `umask` affects the whole process. |
| Stale sockets | A lock file, then a connection attempt | With the attempt alone, one of two starting gateways can remove the other's socket. With the lock alone, a gateway would remove another program's. |
| Web pages | No `Origin` header, and a loopback `Host` | The content type alone does not stop DNS rebinding. |

## Measured

1,000 sequential re-checks from Python, through a gateway on the client with a coordinator, on a machine with a load average near 100. One run each.

| p50, p99 in ms | Healthy | Two of five verifiers paused |
|---|---|---|
| JSON, standard library | 2.3, 7.6 | 2.1, 8.5 |
| grpcio 1.78 | 2.7, 7.9 | 3.4, 12.2 |

With three and with five verifiers paused, the hold came after 1.70 and 1.72 s.
