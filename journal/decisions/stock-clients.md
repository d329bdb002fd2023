# Why gRPC and JSON are slower than the Go client

## Problem

At bbf142f, gRPC unary reached 10,300 certificates a second and JSON over HTTP/2 7,900, against 32,400 for the Go client. The goal was
to double the slowest. The benchmark did not say whether the client or the server was the limit, so `cmd/interfaces` first got
two columns: the CPU time of the busiest server process, and that of the caller.

All figures are from a 32-core AMD EPYC virtual machine, with 7 signatures and 128 outstanding requests.

## The slowest row measures Go's HTTP/2 client

The profile of a verifier under JSON load showed protojson at 14%, stack growth at 7%, and writes at 5%. The first guess was that removing
these would double the rate. It rose by 12%. Two experiments, of one run each, explain that:

| Go's `net/http` client with Connect and protojson | Per second |
|---|--:|
| One connection, to a `net/http` handler that does no work | 11,800 |
| One connection, to a bare frame loop that does no work | 9,800 |
| One connection, to a verifier | 8,300 |
| Four connections, to a verifier | 15,500 |

That client flushes each request's headers and body separately, under a lock of the connection. Even without any work at the server, one
of its connections stayed well below twice 7,900. `bench/rejected/http2-client-ceiling.patch` has the first two rows.

## Changes

One binary with a switch per change; medians of three alternating runs, as rate and CPU µs of the busiest process. Runs of one
configuration differ by up to 15%, so only differences beyond that are certain.

| Each row adds to the previous | gRPC unary | JSON, HTTP/2 | Gateway, JSON, HTTP/2 |
|---|--:|--:|--:|
| Before | 11,900, 300 | 8,600, 427 | 5,000, 697 |
| JSON without reflection | 11,900, 298 | 8,900, 370 | 6,100, 483 |
| Frames share a write | 12,600, 285 | 9,100, 354 | 6,300, 471 |
| (Stack grown once per call; not kept) | 12,500, 279 | 9,400, 342 | 6,000, 501 |
| A 2 KiB first read of the body; a read buffer in the gateway | 13,300, 273 | 9,700, 328 | 7,500, 410 |
| Fewer collections in the gateway | 13,400, 268 | 9,600, 334 | 8,300, 341 |

- **JSON.** A scanner takes the forms that JSON libraries write, and leaves every other input to protojson, so it decides no rejection
  and writes no error. A request takes 9 µs instead of 30, and a response 1.5 instead of 25 (`BenchmarkJSON`, on a busy machine).
  A first version on gjson took 22 µs against 34: it scans each nesting level again, after a separate validation.
- **Shared writes.** Without the `runtime.Gosched` before each write, the three cells were 297, 358 and 521 µs, so little or nothing remained of the gain.
- **Stack growth** fell to 2% of a gRPC profile with a 10 KiB frame at the start of each call, but the total did not change beyond noise.
- **Collections.** The experiment used `GOGC=800`. That would also multiply the heap of an overloaded gateway, so a constant 32 MiB ballast replaced it.
- **`qcmesh verify`** now makes a handshake with each owner, whose allocations triggered collections. Without them, the command
  takes 56 ms of CPU instead of 81 (two runs each, on a busy machine). `GOMAXPROCS=2` gave 51 ms, and was left out.

## Not built

| Option | Why |
|---|---|
| An HTTP/2 server of our own on `http2.Framer` | It is the one large gain left: `net/http` and Connect are about 40% of a verifier's CPU under gRPC unary, and waking threads 13%. But the limits per identity rest on `net/http`'s handling of floods, and Go's own client could not use the gain. |
| grpc-go's server for gRPC | JSON and gRPC share a connection's ALPN name, so the choice would need a peek at the first request, and the limits would exist twice. |
| Generated protobuf code (vtprotobuf) | Protobuf is under 4% of the profile. |
| No flush at the end of a call | It would save one frame of three, but that flush keeps an unread response within its identity's share. |
| Fewer threads in the gateway | With 4 and 8 instead of 32, the differences were within the noise. |
