# HTTP calls took a verifier beyond 512 MiB

**Found** by a tester, a model. One identity's unread responses gave 614 and 649 MiB.

**Cause.** A call was charged 10 KiB, but has 16 KiB of heap and stack, which the collector doubles. net/http starts a goroutine before any share is checked, and answers invalid headers and `OPTIONS *` itself. Unread bodies and header fields were not charged. The token bucket forgave debt when goroutines passed it times out of order: a skew of 1 ms turned a pause of 15 s into none.

**Fix.** A call counts 32 KiB. The connection follows HTTP/2 frames, and stops reading while its streams without a handler, or its unread bodies, exceed the identity's share. The bucket's time never decreases. The Go memory limit is 448 MiB or 1.5 times the live memory. A fixed limit was rejected unbuilt, because a large registry would then cause continuous collections. The script peaked at 229 MiB in one run, before that limit was added.

**Cost.** About 3,300 open calls fit an identity's share, instead of 8,192. A connection carries 2,048, so a gRPC client queues the rest. For many identities together, see [memory-of-many-identities.md](memory-of-many-identities.md).

**Test.** `TestUnfinishedRequestsAreCharged` compares charges with the live heap. Also `TestChargesOutOfOrderKeepTheDebt`, the flood `InvalidHeaders`, and `capacity/unread_responses_exceed_memory.sh`.
