# Receipts

## Problem

Nobody could prove to an auditor that the mesh had accepted a payment: a verdict was a TLS response, and pruning deletes the marks.
The goal was an offline proof that adds at most 10% to p99 and 15% to verifier CPU at 333 certificates a second per group.
At that rate a commit holds about one certificate, so a Merkle tree saves nothing, and each owner pays for a whole signature.

## What an offline check can trust

| Question | Chosen | Rejected, and why |
|---|---|---|
| The group size | The CA states it in node certificates. Without that, three votes or `--replicas`. | The votes' own claim: one node would declare a group of one. The CA's certificate: existing meshes cannot change it, but they renew node certificates yearly. A required flag: auditors would guess. |
| Expiry | Certificates are checked at each vote's time. | At the auditor's time, every receipt dies within a year. At the latest vote's time, one owner's false clock would spoil the others' votes. |
| The certificate that a client puts in the receipt | Each vote carries it, about 480 bytes. | That of the TLS handshake: a connection outlives a renewal, so it would name an expired certificate. Sending it once needs state per connection. |
| Replaced keys | A node counts once, and each vote signs the minimum key generations that it knows. | A revocation list: the check must need only the CA file, and receipts from before a replacement must stay valid. Retired keys of a whole majority can still forge, and the manual says so. |
| Extra votes | Every vote in a file must be valid and compatible. | Searching for a good majority would leave fields of a valid file unproven. The client does search, with the same pairwise rule. |
| Position in the tree | The leaf count is signed with the root. | Otherwise several counts fit one path, and that field could be changed. |
| Ed25519 rules | The strictest: canonical, no small order, no cofactor. | ZIP-215, as for statements: an owner could craft a signature that the client counts and OpenSSL rejects. |

## Cost

Two meshes of five ran at the same time on one 32-core machine, one with receipts and one without, and swapped roles each round.
A round is 10 s at 333 a second from 20 clients. Other work kept the load average far above the core count. Alternating in time was tried first
and showed nothing: p99 without receipts varied from 7 to 153 ms. Each figure is the ratio within a round.

| Design | Load average | Verifier CPU | p99 | Client CPU |
|---|---|---|---|---|
| ECDSA with the TLS key; the client verifies every vote that arrives in time | 112 to 166 | 1.26, 1.25, 1.32, 1.27, 1.32, 1.29 | 1.06, 0.99, 0.98, 1.08, 1.09, 0.98 | 1.46 to 1.61 |
| Delegated Ed25519 key; the client verifies only a majority (chosen) | 82 to 92 | 1.19, 1.18, 1.20, 1.18, 1.17, 1.19 | 0.95, 1.08, 1.06, 1.07, 1.04, 0.93 | 1.26 to 1.32 |
| The same, a few commits later | 95 to 107 | 1.17, 1.25, 1.16, 1.20 | 0.85, 1.06, 2.07, 0.84 | 1.30 to 1.34 |

The two changes of the second row were measured only together, but the first alone affects the verifiers. **The CPU goal is missed**, by about four points.
p99 was 16 to 79 ms in these rounds, so they bound the latency cost only loosely; p50 rose by 0.4 to 1.1 ms.

| One signature, in µs | In a loop | In a node's profile | Verification in a loop |
|---|--:|--:|--:|
| ECDSA P-256, random nonce | 43 | | 83 |
| ECDSA P-256, deterministic nonce | 37 | 84 | 83 |
| Ed25519, standard library | 30 to 38 | | |
| Ed25519, curve25519-voi | 19 | 36 | 51 |

The wrong guess was to budget from the first column. A node that signs once per 3 ms finds its tables and code out of the cache, and Go's
ECDSA also makes 55 allocations. The first design is bench/rejected/ecdsa-receipts.patch. Of the remaining 70 to 80 µs per owner,
36 are the signature and 10 are hashing and stack growth; the rest is spread over the larger reply and a slower check of the next certificate.

Not built:

- Precomputing ECDSA nonces in warm batches. A process resumed from a memory snapshot would reuse one, which reveals the TLS key.
- Waiting for a larger batch. At this rate, halving the signatures adds 3 ms.
- Asking only three owners to sign. One slow owner would then be on the path.

The client verifies outside the collector's lock, on the goroutine that reads the connection, and remembers each owner's last root,
so votes of one batch cost one verification.
