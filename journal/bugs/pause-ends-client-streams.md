# A verifier's pause of 4 s ended a Go client's streams

**Found by** a tester of clients, which is a model, with `test/reproductions/clients/pause_ends_go_client_streams.py`.

**Cause.** `Client.Service` set `TCP_USER_TIMEOUT` to 2 s to detect lost packets. Linux applies it to a zero window too, so a full receive buffer closed the connection.

**Fix.** The client samples `TCP_INFO`, and closes a connection only after 2 s of unacknowledged retransmissions into an open window.

**Cost.** Two system calls a second per HTTP connection. Before Linux 5.4, which reports no window, only the HTTP/2 ping detects lost packets, after 25 s.

**Test.** `TestServiceKeepsAConnectionWhoseVerifierDoesNotRead`.
