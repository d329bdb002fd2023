# Ten thousand clients per verifier

## The limit

A verifier admitted 16,384 connections whatever its resources, and closed further ones after their handshake. The client saw `EOF` or a hold, and `status` showed a healthy mesh.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| The bound | Three quarters of the descriptors, and one connection per 24 KiB of memory | Descriptors alone: the shipped unit allows 196,608 connections, which would exceed a container of 512 MiB |
| Connections in a handshake | They keep a pool of 16,384 of their own | They take several times the memory of an idle one, and need no identity. |
| Telling the client | One frame, or `unavailable` over HTTP; the connection stays for 2 s in the port's reserve | A TLS alert has no text. A rejection forbids a retry. Closing at once can reset the connection before the text is read. |
| `status` and the alert | Only refusals of an identity that has no connection | An identity above its own share says nothing about the node. |

## Memory

RSS of a verifier with 10,000 clients at 3,000 certificates a second, from `bench/cmd/restart`, in MiB after 4 s of load. Unless stated there are 2,200 signers.

| Version | RSS |
|---|---|
| Before | 183 |
| The table of connections keeps each certificate unparsed; parsed, they were 36 of 90 MB of live heap | 142 to 154 in most runs, and 188 in two |
| The same with 20,000 signers in the one group, whose [key tables](key-tables.md) take 92 MiB | 221 |
| Without package `tlsbuffer` | 197, in one run |

While all clients reconnect, waiting handshakes raise the first figure to 236, and that with 20,000 signers to 280. **So 256 MiB holds in a healthy group, but not in every restart.**

## The buffers of crypto/tls

`tlsbuffer` replaces two private fields of `tls.Conn`. It saves about 50 MiB in the table, where requests are small. Once a connection has received a full record, as any busy client's does,
it takes 47 KB without the package and 5 KB with it (`TestIdleConnectionHasNoGoroutineOrBuffer`): 450 MiB against 49 for 10,000 clients, and no limit of the verifier counts that memory.

So the verifier keeps it, and is built with a toolchain that its tests have checked. A service has at most one connection per verifier and its own toolchain, so the client
no longer links the package, and `TestPublicPackagesLinkNoAssemblyOrServerCode` enforces that.

## The connection of VerifyAt

It speaks another protocol than votes, so it is a second one to its verifier. It now closes after 10 s without a call. Carrying both protocols on one connection would need no timer, and was not built.

## Garbage in a long run

The runs above ended before the heap had doubled. With 10,000 connections about 105 MB are live, and a request leaves about 3 KB, spread over a dozen sources of which none has more than 13%.
A verifier now collects at 40% instead of 100% while its live heap exceeds 64 MiB and that leaves 3 s between collections. A burst of handshakes or a refill keeps 100%.
A lower memory limit was not tried, because it collects continuously while the live heap grows towards it.

| Six verifiers, 10,000 clients, 2,000/s, on four overloaded CPUs; one run each | RSS after 65 s, MiB | Seconds between collections of about 100 ms of CPU |
|---|---|---|
| 100% | 293 to 332 | 11 to 19 |
| 40% | 211 to 248 | 5 to 8 |

On a quiet machine, after 7 s at 3,000/s from 10,000 clients, RSS was 199 MiB with `tlsbuffer` and 254 without, and CPU 882 and 912 µs per certificate. So the package stays.
