# Busy streams take a verifier past 512 MiB

**Found by** a tester, a model. **Open**; no fix was tried. 3,000 streams that had each carried 60 requests took a verifier to 589 MiB, and one of 046eb30 to 551 MiB.

**Cause.** The memory budget omits 64 KiB for each stream, which is right only for one that has never used its buffers.

**Test.** `open/busy_streams_exceed_memory.py` is expected to fail.
