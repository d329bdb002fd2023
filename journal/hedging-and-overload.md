# Hedging, retries and overload

Each step below fixed a collapse that a load run showed. All are single runs on one shared 32-vCPU machine unless stated.

## Hedge on silence

Hedging each slow request doubles the load on a mesh that is slow from load. The router instead hedges when a whole connection has been
silent for the mean latency plus four deviations: a paused verifier answers nothing, and a busy one keeps answering. On five machines at
333/s, with a healthy p99 per second of 13 to 17 ms, a killed owner gave 13 to 22, a paused one 8 to 19, and a disk capped at 20 operations a second 15 to 21.

## Overload

| Version | Offered | Goodput |
|---|---|---|
| A timer per waiting call | 100,000/s | The generator had not finished a 10 s run after 200 s |
| Waiting calls in a stack; a verifier pauses a connection for 200 µs per request that it sheds | 110,000/s, capacity 40,000 | Fell to 1,500 to 6,600/s |
| Also a window per connection: minus 1 per hold, plus 1/8 per verdict | 120,000/s, capacity 40,000 | 43,000 to 46,500/s after the first second |

The second version looked right and was not. Sixteen clients with 2,048 open requests on each of five connections kept four seconds of
work in socket buffers, so the verifiers ran at full speed on requests that had already timed out. In the third, a light client beside the
storm saw p99 of 240 to 330 ms, and 5 ms once the storm's last requests had expired.

A key first admitted 32 requests per client and 128 in all, so four clients could shut out a fifth. It now uses the rule of the
whole coordinator: nobody holds more than remains free.

## Handshake storms

With 2,000 clients and 120 groups, a client has one connection per group and uses it every six seconds, so every hedge opened a new TLS
connection. On one overloaded machine at 40,000/s a fifth of verifier CPU went to handshakes, connections per node rose from 400 to 503, and
goodput was 9,800/s.

- Opening two connections per group in advance was not built: about 20 MiB more per node.
- Waiting four times longer after frequent hedges was in that run already, and did not suffice.
- Chosen: hedge through the next group, to which the client is already connected, and let it forward. At 25,000/s connections stayed at 402
  and handshakes took 2%. 40,000/s was not repeated on one machine.

The longer wait first applied to all frequent hedges. When a site of three was cut off, a third of them were needed, and p99 sat at 120 ms.
Now only a silence that ends in an answer counts; full-mesh.md has the result.

## Forwarding

A forwarded request meets admission only at its coordinator, so a spray through a non-owner could hold 1.7 s of traffic in memory there. This
was found by reading. A node now forwards at most 8,192 requests at once, shared among clients by the coordinator's rule. It has its own
counter because forwards end on other goroutines, and admission belongs to the event loop.
