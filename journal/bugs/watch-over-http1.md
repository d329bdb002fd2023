# A watch over HTTP/1.1 ended after 30 s

**Found by** the tester "documented", a model, by reading (L17).

**Symptom.** `WatchEvidence` ended with an incomplete envelope after 30 s, at a verifier and at a gateway. Health `Watch` had the same limit.

**Cause.** The server's write timeout covers a whole response, and only HTTP/2 streams cleared it.

**Fix.** Over HTTP/1.1 each write of a stream sets a new deadline, so only a client that stops reading is disconnected.

**Cost.** One deadline update per write.

**Test.** `TestWatchOverHTTP1LastsWhileItIsRead`.
