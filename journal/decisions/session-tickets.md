# Session tickets

After a verifier's restart every client made a full mutual handshake with it, and payments waited for that CPU time.
Tickets had been off, because a restart lost their keys. b5f7457 had a first design, which this one replaces.

## Measurements

`BenchmarkHandshake` in `internal/rpc/credentials`, with `-cpu 1`: both ends and the TCP connection, three runs each on a busy machine.

| Handshake, µs | b5f7457, the mesh's own CA | Now, an intermediate CA |
|---|---|---|
| Full, without a ticket | 1,755, 1,631, 1,935 | 1,580, 1,599, 1,746 |
| Full, and issuing a ticket | 1,744, 1,889, 1,315 | 1,567, 1,889, 1,555 |
| Resumed, X25519MLKEM768 | 816, 927, 1,194 | 859, 883, 904 |
| Resumed, X25519 | 816, 490, 563 | 549, 496, 616 |
| Resumed, P-256 (chosen) | | 436, 525, 541 |

The cost of issuing a ticket is below the noise, and so nearly is the gain of P-256, which also needs no exception for FIPS mode.
A full handshake's profile has 27% ECDSA, 22% ML-KEM, 16% X25519 and 11% system calls.
A cache of verified chains could save at most 13% of it, but would replace crypto/tls's verification, and misses on a new client.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Ticket key | HKDF of the private key, the certificate, the CAs and a random salt in the anchor directory | Random keys beside `key.pem`, rotated daily (b5f7457): that directory may be read-only or backed up, and the file alone impersonates the node. No salt: whoever breaks the public key could read recorded connections, which ML-KEM now prevents. |
| Rotation | With the certificate | Daily: a thief of the key already has `key.pem`, and a node may ask on behalf of any client. Each resumption has its own key exchange. |
| Rejected ticket | The client aborts before it sends its certificate, and dials again with ML-KEM | Continuing gives a connection without a post-quantum secret. Offering both groups fails because crypto/tls selects the group before it reads the ticket. |
| Extension of a session | A resumed handshake gets a placeholder ticket | Carrying the first handshake's time in each ticket: same bound, more code |
| Checks | The resuming end calls `VerifyPeerCertificate` itself | Moving the mesh check to `VerifyConnection`: callers replace that field, and a program's own `VerifyPeerCertificate` would be skipped |
| Who gets tickets | Clients that ask through ALPN | Everyone: an older program with its own session cache would start to skip its checks |
| Roles | Only `client`, so peers and the allow list are unaffected | All: a stolen ticket key would forge the administrator |

## A weaker check in the first design

crypto/tls resumes if *any* stored chain is still valid, and then hands all of them to the callbacks. The mesh requires a chain of length two.
So with a company's root and intermediate in `ca.pem`, a session outlived the removal of the intermediate, or the expiry of its trusted copy, through the longer chain.
Both ends now resume only with the CAs of the full handshake, and drop expired chains first. `TestHandshakeAfterAChange` has the three cases.

A ticket holds the client's chains, and a verifier closes a handshake at 16 KiB without an alert, after which a client keeps its session. So no ticket above 8 KiB is issued.

## Old connections

TLS 1.3 limits a ticket to seven days, and an open connection gets no new one. In a mesh that had run for a week, every handshake after a restart would have been a full one.

| Option | Finding, by reasoning |
|---|---|
| A session ends after a random 3.5 to 7 days, and its connections close then (chosen) | Uses the timer for expiring certificates. The other owners answer meanwhile, and six million connections need 13 full handshakes a second. |
| Dial a replacement first | Needs a timer per link in the collector, to hide the absence of one owner during one call |
| Delete the session at a random age of each connection | A seed's connection and an owner's share a session, so one would delete the ticket of the other. |

A client that makes no call to a group for days loses its connections to that group. A node's renewal voids its tickets while the connections stay open,
so a restart in the following days needs full handshakes.
