# `VerifyStream` ended with OK although requests had no response

**Found by** a tester (a model) of the clients. A gRPC client closed its sending side, and the stream's deadline passed while the group had no majority. 138 of 1,500 streams at a gateway ended with OK and no response, so a batch caller would not have retried.

**Cause.** The handler returned nil at the end of the requests, and dropped the error of the goroutine that sends the responses.

**Fix.** That error is the stream's status.

**Cost.** None.

**Tests.** `TestStreamWithAnUnansweredRequestDoesNotEndWithOK`, `clients/stream_ends_ok_without_responses.py`.
