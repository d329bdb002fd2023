# Ten thousand clients per verifier

## The limit

A verifier admitted 16,384 connections whatever its resources, and closed further ones after their handshake. The client saw `EOF` or a hold, and `status` showed a healthy mesh.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| The bound | Three quarters of the descriptors, and one connection per 24 KiB of memory | Descriptors alone: the shipped unit allows 196,608 connections, which would exceed a container of 512 MiB |
| Connections in a handshake | They keep a pool of 16,384 of their own | They take several times the memory of an idle one, and need no identity. |
| Telling the client | One frame, or `unavailable` over HTTP; the connection stays for 2 s in the port's reserve | A TLS alert has no text. A rejection forbids a retry. Closing at once can reset the connection before the text is read. |
| `status` and the alert | Only refusals of an identity that has no connection | An identity above its own share says nothing about the node. |
