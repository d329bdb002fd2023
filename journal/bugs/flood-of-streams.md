# A flood of HTTP/2 streams delayed the event loop

## Symptom

`TestFloodFailsNoCallOfAnotherIdentity` failed beside other load. In the one log that was kept, the flood was `StalledBodies`, and all 38 failed calls
had gone to the flooded node. They were held together after up to 3 s, so that node's event loop had not run in time. The other owners answered.

## Cause

The token bucket charges a stream 300 µs of wall time. A node that gets little CPU never reaches that rate, so nothing slows the flood.
net/http's reader and its serving goroutine then pass the thread between them for a whole time slice, and start a goroutine for each stream.
Go's run queue is first in, first out, so each wake-up of the event loop waits behind hundreds of them, and a coordinated call needs several.

## Fix

A connection yields after each new stream while another identity is active. It then adds one goroutine for each pass through the run queue.
`BenchmarkBystander` in a race build, with twelve nodes, the flood and the bystander on two shared CPUs, in three alternating runs:

| The bystander's p99, ms | Before | With the yield |
|---|---|---|
| `StalledBodies` | 739, 270, 577 | 271, 75, 401 |
| `ResponsesWithoutWindow` | 704, 838, 1,201 | 244, 256, 279 |

The cost to a busy gRPC client was not measured.

## What was not shown

The failure itself did not recur before the fix: 16 runs on four shared CPUs passed, and so did three race builds at once on those CPUs.
So the cause is inferred from the log and from the table. In those three, the slowest calls took 1.7 to 2.3 s from their scheduled time, beside `ForwardedStreams`.
A call has 1.5 s at a node, so a machine that starves the nodes can still fail the test, and CI runs it alone.

The run of over 40 s on a quiet machine probably included the build of the `qcmesh` binary, which the package's first test pays for.
That build takes 20 s there with a cold cache, and the test 18 s. The first run of a series here took 22 and 32 s, and the 14 others 18 to 19 s.
