# Stream windows without a write scheduler

## Problem

A stream takes 1,024 requests before its client has to read. net/http queues a stream's WINDOW_UPDATE behind that stream's DATA, and the DATA waits for the client,
so [only 379 arrived](../bugs/http2-windows.md). The first fix was a write scheduler of `golang.org/x/net/http2`, which found the updates by reflection.
From Go 1.27 on, that package wraps net/http and ignores a scheduler unless the build has the tag `http2legacy`. The server would have compiled, and stalled.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A stream window of 1,024 of the largest requests, 6.7 MB | A busy or unread stream buffers that much more. A few of them use the identity's share of unread bodies, which stops all calls of the connection. |
| A window for 1,024 typical requests | The limit would depend on the committee's size, and 256 streams still exceed the share. |
| The sender writes only what the client's window allows | It must know its stream's ID, and races with other streams for the connection's window. |
| Infer the delayed credit from the connection's updates | Two blocked streams cannot be told apart, and credit for the wrong one is a flow-control error. |
| grpc-go's server, or a copy of the old package | A second HTTP/2 server to maintain, or a second set of limits. |
| **The connection sends the delayed credit itself** | Chosen. It relies on the protocol, and on one property of net/http: that it accumulates under 8 KiB of credit. |

`MeteredConn` already parsed the frame headers of both directions. It now appends the stream's ID to each header block as one more field, since net/http tells a handler none.
After each 16 KiB that a handler has read, it raises the client's credit to 8 KiB below that total, and subtracts the difference from net/http's own updates when they appear.
While the client reads, those come first and nothing is added.

The price is about 150 more lines, one header field per call, and one copy of the output. The server now uses the standard library's HTTP/2 alone.
`TestStreamTakesItsLimitOfRequestsBeforeTheClientReads` is unchanged, and times out without the added credit.

## Measurements

`go run ./cmd/interfaces --parts protocols` on 32 CPUs without AVX-512 IFMA, in three alternating runs. The host withheld much CPU time, most in the first pair. Other changes lie between the two commits.

| The servers' CPU µs per certificate | With the scheduler | Without |
|---|---|---|
| gRPC stream | 333, 252, 241 | 265, 253, 237 |
| gRPC unary | 481, 471, 508 | 491, 479, 470 |
