# Detailed rules of voting and flow control

These are the detailed rules, with their reasons, as of c936f9a7. [The manual](../../docs/voting.md) has the main ones, and [its restructuring](manual-structure.md) says why the rest are here.

## Direct votes

The collector takes the verdict from any W votes that:

- come from distinct owners of the group, by the node identity in the TLS certificate;
- have the same verdict and count the same signatures;
- do not fence one another: none shows that another's sender has restarted since it voted. Votes outside those W are not
  consulted, so one false vote cannot block the others.

The result reports a quarantined signer, a sealed key or an incomplete history if any one of the W votes does. A refusal lists the marks of all W.
Below the threshold, owners refuse with or without a seal. So before such a vote reports a seal, its owner has W owners confirm that seal by a merge, and lists their marks.

An owner signs a vote for a receipt only after W owners support it by the rule of coordination, and lists their marks.

The collector marks the requests beyond a majority as *optional*, and sends those to the owners with the most unanswered requests. An owner at which one
would wait for 10 ms *declines* it, and copies the record from its peers instead. It stops declining while such a copy has run for over 2 s.
The collector asks it again if another owner fails, disagrees, or takes twice as long as the first voter and at least 100 ms longer, or 750 ms under overload.

Owners disagree only while one has a proof or a registry entry that another lacks. The collector then *repairs* the difference without
waiting for unresponsive owners: it asks the voters again, and sends along the proofs and the longest log size that it has seen. An owner verifies
each proof, records it as a conflict if it is about this key, and pulls the missing entries from its peers before it votes.

An owner that meets new evidence sends the proof at once, but delays its vote until the evidence is stored, for at most 1 s. The caller's
next request then sees the quarantine at any verifier. The collector verifies the proof, and from then on ignores every vote that counts that signer.
Without that rule, the owners that lack the proof would always decide first, because they do not delay their votes.

The collector learns addresses and placements from any verifiers. It asks three at once about an unknown epoch, and others if those fail or take 250 ms. Each vote has the owner's number of
epochs, so the collector also notices new ones, and reads them in the background. A false placement can only delay a call, because an owner checks that the key is its own.
The collector then looks the epoch up again at once. A vote also has the version of its owner's address book. If that is newer, the vote counts only after the collector
has read the group's addresses from that owner, and an owner sends each revocation in its group once per connection, ahead of a vote. So no verdict uses a key that another voter knows to be revoked, even if books diverge.
A late vote with a newer version, or an owner that only abstains, causes such a read too.

## Prechecks

The Go client and the gateway check a certificate themselves if they have a *key table* for all but at most four of its signers, and otherwise build those tables while the owners check it.
A client that has found every signature valid says so, and names the mesh for which it checked them. An owner that would endorse the certificate, and has nothing
or the same bytes for its key, then skips its own check and stores an *unverified* record. It checks every other request, such as one that it would refuse, or one for a receipt.

An unverified record stands for the same record if all of its signatures are valid, and otherwise for none. An owner *authenticates* it, that is, checks those signatures, before it joins other bytes with it,
replies to a read, or lists its mark. Copies between owners take it unverified, and its fingerprint covers its signatures. So a client that lies gets an endorsement that only it sees, and changes nobody else's result.

An owner also checks 1 request in 64 at random, and for 24 hours every request of an identity that has lied. An identity thus stores about 64 forgeries per owner and day.
It checks any round that is more than 64 per stripe above one that it has checked, because a recovering owner votes early only above the highest stored round.
Retention dates an epoch by verified marks only, so an owner checks each epoch's first new certificate of every minute.

## Void marks

An owner that lags may endorse a certificate that the others already refuse. If the votes of a refusal differ in their marks, the collector waits up to 500 ms
for a majority without that mark. A coordinator omits a mark that W replies lack. It waits for them up to 100 ms in a read, and up to 500 ms in a refusal or a confirmed vote.
An owner that has stopped answering delays only the first refusals.

A mark has the signers of each endorsed certificate, for up to 16 of them, and otherwise their union. An owner that copies a mark whose certificates it would all refuse *disputes* it: it
answers as if it had not copied the mark, and reads the key at all owners. If W replies that do not fence one another lack the mark and durably refuse those signers, no majority has
endorsed it or ever will. The mark then becomes *void* at that owner, and is not listed. An owner that sees a void mark makes the same read itself. Only a refill takes those of its source.
An endorsement of another certificate revives the mark. No mark of a restored epoch becomes void.

Disputes are stored. A recovering owner may have endorsed a mark and lost it, so it disputes one only on the statements, evidence, revocations, seals and parents that its disk had before the recovery, and none after a salvage. A recovery stores
that log's checkpoint, so it may be interrupted. The owner keeps its disputes only if the disk is not known stale, and each incarnation that has sent a fence since the disk was last active began on this disk. A repair takes a peer's void marks as marks, and proves them void again.

## Overload

Package `admission` keeps one account per identity. A connection without an identity is charged to its address, and all background work
to one shared account. The API's limits give the amounts. There are two mechanisms:

| Mechanism | Applies to | Rule |
|---|---|---|
| Fair share | What a request occupies: connections, buffers, open calls, undecided certificates | An identity may hold no more than remains free. So n greedy ones settle at 1/(n+1) each, and leave room for another. |
| Token bucket | What it consumes: estimated CPU time, and records that no acceptance needs | An identity in debt is not read, so its excess waits in its own sockets, unparsed. Useful work is free while no other identity is active. |

A signer may create 200 records a second that no acceptance needs: those of certificates below the threshold, or for sealed keys.
While clients are active, copies, scans, index merges, pruning and scrubbing pause after each 0.5 ms, and share a quarter of the threads.

Signature checks are not charged, but queued. An identity is *light* unless calls wait in its client, or it exceeds an equal share of a congested owner
by a few requests. Light identities are served first, and each class in round robin. A batch ends after 128 signatures per waiting identity.
Requests for a key that already has an open request share one heavy identity's turn. After 128 of them are refused in a second, the key is *sprayed*:
each identity gets one first attempt and one retry a second, and the others are held unchecked, also by clients and forwarders.

Holding a request costs an owner almost as much as a vote, so the excess must wait in the clients. Each answer therefore reports its time in the queue, and
the equal share. A client believes the second highest report, so one owner cannot slow it. For gRPC and JSON callers, the node keeps the window itself.
Holds are the last resort. A hash of the round and the attempt selects them, so all owners hold the same requests, and the others get a majority.

| In the collector | Rule |
|---|---|
| Window | Each identity has a limit on open calls per group, which shrinks while the queue time exceeds 30 ms. A call that has timed out counts until its votes arrive. Other calls wait in the client, and the newest goes first. |
| Credits | Among thousands of clients, even a window of one is too much. A client above its share then waits for a *credit* from one owner, sends up to 16 calls to only a majority, and returns the credit with their load. Each owner adapts its number of credits to that load, and names the slowest owner, which the next batch avoids. A client that gets no credit in time sends four calls, and asks another owner. |
| Forgeries | After owners have held a forgery, the client samples two signatures of each call for a second, and holds its own forgeries. A sender that goes on runs into debt. |
| Pause | After an attempt that found no serving majority, the identity waits with exponential backoff of up to 1 s, or until a majority has reconnected. It then sends the group one call at a time until one gets a verdict, so retries cannot starve a recovery. |
| Slow owner | An owner that has left 512 decided calls unanswered, or has answered nothing for 1.7 s, is skipped, and catches up by anti-entropy. No call waits for a dial or a write. |
| Failed owner | It is dialed again by the first call after a jittered backoff of 0.1 to 1.5 s, or up to 0.6 s if its machine refused, at once if no majority is possible without it or it has reset a working connection, and every 250 ms while a call is overdue. Such a call also asks a recovering owner again, and waits for slow handshakes instead of being repeated. |
| Lost packet | TCP repeats a connection's last packet only after 200 ms, but an earlier one within a round trip. So a *ping*, which the owner sends back, follows the open requests once a call has lacked only one vote for 10 ms. If the call has no spare owner, as while a site is down, a remote one gets the ping after half a round trip. Each vote names the peers that its owner has not heard for 0.4 s, so a client that calls rarely knows that too. A connection sends at most three until its next timely vote, so pings do not add to an overload. |
| Congested path | A vote that is 10 ms late shows a queue, which further packets would lengthen. The call then sends no ping, and waits up to 10 s for TCP's retransmissions before it is repeated or replaces a connection. |
| Stalled connection | An overdue call replaces a connection whose packets have been lost for 1 s. Otherwise a connection outlasts 5 minutes of a partition on Linux 6.15 or later, which retransmits every second, and 10 s elsewhere. |
| Descriptor limit | A call that lacks a majority of connections closes idle ones of other groups. If there is none, it fails with the system's error. Votes and HTTP calls also close each other's idle connections. |

## Gateway

A gateway serves gRPC and JSON in cleartext. Validation, errors and limits are a verifier's, with each connection as one identity. It differs here:

| Topic | Through a gateway |
|---|---|
| Holds | It retries for 1.7 s, and then returns the last hold: `REASON_NO_MAJORITY`, with the cause in its log, if no verifier answered. |
| Bursts | A request waits behind its connection's others for the same group, and each of their verdicts restarts its 1.7 s. Exception: with under 1,024 ahead of it, once another group has decided a later request, it gets `REASON_OVERLOADED` unless it is sent within 0.85 s. |
| A revoked identity | `VerifyStream` stays open, and each request gets the `error` `permission_denied`. |
| Reads | Any unrevoked verifier answers. The gateway asks another after a failure or 250 ms, and returns `unavailable` within 5 s. `WatchEvidence` continues when a verifier fails. `GetTopology` asks the most current of three that were compared in the last second. |
| Revocations and addresses | It learns them from verdicts, and from up to three verifiers before its first read and each minute. |
| `GetStatus`, health | A verifier answers, but the gateway is `ready` and `SERVING` only while it reaches a ready majority of at least one group. |
| Connections | 2,048, or 3/8 of its file descriptors if that is less. Further ones wait until one ends, or has been used and then idle for 0.5 s. Meanwhile HTTP/1.1 responses have `Connection: close`. |
| File descriptors | For N verifiers it needs 3.2 N + 16, and at least 32, or it exits when it first reads the topology. If the mesh outgrows the limit later, it still answers, but is not `ready`, and `NOT_SERVING`, until it restarts with more. |
| A loopback port | To keep web pages out, an `Origin` header, or a `Host` other than `localhost` or a loopback address, gets `permission_denied`. |

## Limits

A verifier keeps one account per identity, over all its connections and protocols. An identity may hold no more of a resource than remains free, so its limits below
shrink when others are busy. *Total* is over all identities. Administrators share separate connections, buffers, calls and reads.

| Certificates | Limit | Beyond it |
|---|---|---|
| Running in `Verify` and streams, for the verifier's own keys | 1,024, fewer once they queue for over 30 ms | They wait up to 1 s of their 2 s. |
| Undecided | 2,048 | `REASON_OVERLOADED`. Also after 0.25 to 1.2 s in a backlog of several identities, in which light ones go first. |
| For other groups' keys; for unregistered epochs | 4,096; 256 | `REASON_OVERLOADED` |
| Open for one key | 32. Total 256, half of them only for identities with no other. | `REASON_OVERLOADED` |
| For a *sprayed* key, of which 128 concurrent ones were refused in a second | 1 a second. Total 128, or 16 through one forwarder. The Go client's and the gateway's retries get as many again. | `REASON_OVERLOADED`. The limit ends after a second without a hold. |
| *Forgeries*, which have more invalid signatures than valid ones, while another identity is active | Total 200 a second, and none while requests queue | `REASON_OVERLOADED`. The Go client, the gateway or the forwarder then holds that identity's forgeries for a second. |
| New records in sealed epochs | 200 a second, in bursts of 1,000 | Refused as usual, and kept only as statements without a record |
| New records that no acceptance needs | The same, per signer | Below the threshold, `REASON_OVERLOADED` once all its signers exceed it. A sealed key is refused as usual. |

| Calls | Limit | Beyond it |
|---|---|---|
| Open calls; open streams | 8,192; 256. Total: 3,072 streams, and 1,024 `GetRecord` calls | `unavailable`. With 1,024 such errors unread, calls are reset. |
| On one HTTP/2 connection | 2,048 | A gRPC client queues them. |
| Running reads | 512, or 32 of `ListEvidence`, or 4 of `GetTopology` and `ExportRegistry` | They wait up to 10 s, then get `unavailable`. |
| Majority reads of the registry, for `ListEvidence` and unknown epochs | Total 20 a second, in bursts of 32 | Each waits up to 50 ms. |
| Message size, before and after decompression | 64 KiB | `resource_exhausted`; the rest is not read. |
| Headers | 16 KiB; about 512 lines over HTTP/1.1 | HTTP status 431; 400 |
| Duration, except on a stream | 10 s to send the request, 30 s in all | `deadline_exceeded`, or a reset |
| CPU time, if another identity sent a certificate within 10 s | Half of the verifier's threads. A call counts 0.3 ms, and a received or decompressed HTTP byte 0.25 µs: about 800 JSON calls or 2,000 stream requests a second per thread. | Your connections are not read until you are within the rate. A hold or error for an identity's limit counts 0.1 ms, even if it is alone. |

| Memory | Limit | Beyond it |
|---|---|---|
| Buffers | 128 MiB, three quarters of it for streams' messages. A call counts 32 KiB plus four times its body, or up to eight times with a `Content-Length` over HTTP/2: about 3,000 usual calls, or one connection's 2,048 of 3,500 bytes. A stream counts 96 KiB plus about 3 KiB per unanswered request, and a Go client four times its incomplete requests and unread responses. | A call gets `unavailable`, a stream waits, and a Go client is disconnected. |
| Unread HTTP/2 request data | 72 MiB, and 256 KiB per call or stream | The connection is not read, and is closed after 10 s. |
| Buffers, connections and twice the unread data | Total 384 MiB, less 64 KiB per stream | The shares shrink. |

| Connections | Limit | Beyond it |
|---|---|---|
| Total | Three quarters of the file descriptors, and one per 24 KiB of memory (the least of the machine's, the cgroup's and `GOMEMLIMIT`) | Refused: calls get an error that names the limit (`unavailable` over HTTP), and it closes within 2 s. |
| Per identity | Half of the total, and 1,024 idle ones, which include all of the Go client's. 96 MiB (total 256), at 32 KiB for HTTP/1.1 and 80 KiB for HTTP/2. | An identity with under 16 replaces any identity's longest idle HTTP connection. Otherwise its own oldest idle one is closed, or else the new one is refused. |
| Per client address and port | 2,048 TLS handshakes that wait for the client, and 64 connections at the metrics port. Total 16,384 of both, with the handshakes that wait for the verifier. | The longest silent one is closed, or else the new one. |
| Each | 5 minutes without a call over HTTP; 10 s and 16 KiB for a TLS handshake; 10 s for a frame of the Go client; 256 bytes of later TLS control messages, over HTTP in a row | Closed |

## Session tickets

The Go client and the gateway resume TLS sessions, also across a node's restart, unless `Config.TLS` sets `SessionTicketsDisabled`. A resumed handshake repeats every
check of a full one. Only the client role gets tickets. A ticket is void once either end's certificate or `ca.pem` changes, and after 3.5 to 7 days, when its connection is replaced.

## Host names

Nodes, clients and commands dial all addresses of a host, 250 ms apart, starting with the last that worked. Each dial looks the name up,
but waits only 50 ms if the process knows an address, so running processes reconnect while the name servers are down. A node that
starts meanwhile dials each peer at the address from which that peer connects. A command waits for its first lookups within its `--timeout`.

## Statements without a record

Some statements enter no record. Each owner keeps them in a bounded list, in which a conflict becomes evidence as it does in a record.

| Statements | An owner keeps | Shared equally among |
|---|---|---|
| For a sealed or pruned key, or of a registered signer outside the key's epoch | 131,072 | Their signers |
| Of a public key that the owner does not know. It verifies them once that key's registration reaches it. | 16,384 | The identities that sent them |

A full list drops the oldest statement of the signer or identity that has the most. So with 1,000 signers in the list, each keeps at least its last 131, whatever the others sign.
A conflict with a dropped statement leaves no evidence until that statement is submitted again.

An owner saves up to 200 such certificates a second, in bursts of 1,000, before it replies. It saves the others as that rate allows. A recovery copies the peers' lists before the node is ready.
When a key of a compacted epoch changes its group, the owners send its statements there until a majority has saved them.
