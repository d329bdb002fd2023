# A watch skipped the proofs that were still in a socket

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/watch_skips_unread_socket.py`. Node.js gives a child a socket pair for its output. The reader ended without a read, and the next run printed none of three proofs.

**Cause.** The watch [waited for the reader](watch-log-and-journal.md) only of a pipe.

**Fix.** It also waits until a socket's send queue is empty. The kernel empties that queue when the reader ends, but sets an error first, so the watch checks for that error afterwards. Over TCP an empty queue shows only that the other host has the lines.

**Test.** `TestWatchWaitsForTheSocketsReader`.
