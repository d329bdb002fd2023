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

## Against the Go client, with direct votes

`BenchmarkPythonAgainstGo` runs the Python example and the Go client at once on one mesh, each with 2,000 new certificates, one at a time.
The goal is a p99 within 1.5 ms. It was not met, and the machine could not have shown it: its load average was 80 to 145 on 32 cores.

| p50, p99 in ms | Go | Python |
|---|---|---|
| Shared disk, healthy | 5.2, 36.9 | 7.5, 45.3 |
| Shared disk, one verifier paused | 7.2, 42.5 | 8.9, 40.3 |
| tmpfs, healthy, two runs | 2.0, 9.2; 1.9, 9.8 | 4.2, 14.7; 4.7, 16.9 |
| tmpfs, one verifier paused, two runs | 1.2, 6.0; 2.0, 9.7 | 3.0, 9.9; 4.3, 14.3 |
| Control: an HTTP server with a constant answer and no mesh | | 1.6, 9.0 |

The control alone exceeds the goal, because Python itself used 1.2 to 1.4 ms of CPU per request and then waited for a core. A paused
verifier does not widen the gap. The gateway's profile has no hot spot: JSON is 18%, the five writes 14%, and Go's scheduler 19%.
With `GOMAXPROCS` at 1, 2 and 32 it used 1.5, 1.7 and 2.0 ms of CPU per request at the same latency, so the gateway was left unchanged.
