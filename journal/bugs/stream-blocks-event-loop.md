# An ended stream blocked the event loop

**Found** by a tester, a model. A `VerifyStream` with 1,025 undecided requests reached its deadline. The node then answered nothing, and ignored SIGTERM.

**Cause.** After a cancellation the sender drains the count of unanswered requests, but takes no result. The reader's `select` then had two ready cases, and could submit a 1,026th request. Its result was a blocking send on a full channel.

**Fix.** The reader checks the context after it has reserved room. A delivery never blocks, whatever the channel holds.

**Cost.** None.

**Test.** `TestEndedStreamSubmitsNothingAndNeverBlocksTheBackend`. `capacity/stream_deadline_blocks_event_loop.sh` now sizes its streams for 96 MiB, their part of the share, and still fails without the fix.
