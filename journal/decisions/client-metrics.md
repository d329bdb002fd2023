# Metrics and readiness on the client's side

## The problem

With direct votes no verifier knows a verdict's latency, or that a call ended in a hold. With three owners of six dead, no counter rose and the gateway logged nothing.

## The hook

`Config.ObserveCall` wraps a call's `Done` in package `client`, which every call style and both modes pass. Unset, it costs one comparison. Two options were rejected by reasoning:
a hook in the collector would run under the router's lock and miss calls that fail validation, and Prometheus types in the client would be linked into every service.

The gateway queues a connection's requests before the client sees them, and sheds some itself, so it counts in its own callback, from each request's arrival. The histogram omits holds, whose duration is the timeout.
They have a counter and an alert of their own.
The log has one message per reason, because the logger's limit of 20 lines in 10 s is per message, and a flood of `overloaded` must not hide `no_majority`.

## Readiness

| Option, none measured | Why not |
|---|---|
| Any ready verifier | The fault above |
| A majority of every group | One failed group of 120 would take every gateway out of service. |
| The outcomes of recent calls | A gateway that is not ready gets no calls, and so never becomes ready. |
| A background poll | Every gateway would load the mesh, also if nobody asks. |
| A ready majority of any group, on demand | Chosen. It costs one `GetStatus` call per owner, and the metrics port shares a result for 500 ms. |

The rules find a mesh's nodes by their `node` and `group` labels, which existing target files have, in place of a job name.
