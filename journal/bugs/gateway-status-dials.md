# A gateway's status calls accumulated connections to a paused owner

**Found** by a tester, a model, before the release. At 100 calls a second it had up to 701 descriptors.

**Cause.** Each call asked every owner, and a dial outlives its canceled call.

**Fix.** Concurrent calls share one probe per owner, which lasts until its answer or 5 s. The script then counted 19 descriptors.

**Cost.** A status can predate its call by one round trip.

**Test.** `TestStatusCallsShareOneDialToAStalledOwner`.
