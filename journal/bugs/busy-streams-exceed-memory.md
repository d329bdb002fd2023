# Busy streams took a verifier past 512 MiB

**Found by** a tester, a model. 3,000 streams that had each carried 60 requests took a verifier to 589 MiB, and one of 046eb30 to 551 MiB.

**Causes.** The memory budget omits 64 KiB for each stream, but a stream kept 64 KiB in two buffers and two channels, which became resident once it had used them.
And the Go memory limit was 1.5 times the live memory, stacks included, so garbage took the process beyond 512 MiB from about 330 MiB of live memory.

**Fix.** The buffers have 4 KiB instead of 16, and the channels hold pointers and 32-bit sizes, which leaves 20 KiB. The limit is 1.25 times the live memory.
Dropping the discount instead would let [idle streams lock out calls](idle-streams-lock-out-calls.md) again.

| | Peak in MiB |
|---|---|
| Before | 584 |
| Smaller streams | 507, 516 |
| And the lower limit | 419, 419, 415 |

**Cost.** One small allocation per request, and more reads and writes for a stream that pipelines many requests; the throughput was not measured.
Above 300 MiB of live memory, the collector runs up to about twice as often.

**Tests.** `TestStreamThatWasUsedFitsItsCharge`, `capacity/busy_streams_exceed_memory.py`.
