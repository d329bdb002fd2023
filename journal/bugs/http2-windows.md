# HTTP/2 windows stalled streams and calls

**Found** by a tester, a model. Eight busy streams blocked the other calls of their connection. One stream took only 379 of the documented 1,024 requests before its client had to read.

**Cause.** Four full stream windows used up the connection's 1 MiB. And net/http queues a stream's WINDOW_UPDATE behind its DATA, which waits for the client.

**Fix.** The connection's window covers all streams, and what is really buffered is charged. A write scheduler sends window updates first. Larger stream windows were rejected unbuilt: 1,024 of the largest requests are 6.7 MB per stream.

**Cost.** The server uses `golang.org/x/net/http2`, whose schedulers are deprecated. From Go 1.27 on they need the build tag `http2legacy`.

**Test.** `TestStreamsThatAreNotReadStopNoCallOnTheirConnection`, `TestStreamTakesItsLimitOfRequestsBeforeTheClientReads`.
