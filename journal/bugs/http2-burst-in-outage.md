# An HTTP/2 burst got errors instead of holds

**Found** by a tester, a model, before the release. During an outage, 4,934 of 8,000 calls got `unavailable`.

**Cause.** A connection had 3,072 streams, but only 3,066 calls with a Content-Length fit the share of memory. The client's queue failed through the other six.

**Fix.** A connection has 2,048 streams, which fit with bodies of 3,500 bytes.

**Cost.** A connection has fewer open calls. A burst of larger bodies can still exceed the share.

**Test.** `TestCallsOnAllStreamsOfAConnectionFitTheShareOfMemory`.
