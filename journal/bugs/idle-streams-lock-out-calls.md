# Idle streams took the whole memory budget

**Found** by a testing model, with `capacity/idle_streams_lock_out_calls.py`. Beside 2,212 idle streams with a connection each, other HTTP callers could neither connect nor call.

**Cause.** The [shared budget](memory-of-many-identities.md) counted 178 KiB for such a stream, of which about 100 KiB are resident, so it ran out before the limit of 3,072 streams.

**Fix.** The budget omits 64 KiB of each stream. At the limits of streams and connections, about 26 MiB remain for calls. The flood of many identities peaked at 356 to 396 MiB in four runs.

**Cost.** Thousands of streams that all fill their buffers have less margin below 512 MiB. That was not measured.

**Test.** `TestIdleStreamsAtTheirLimitLeaveMemoryForCalls`.
