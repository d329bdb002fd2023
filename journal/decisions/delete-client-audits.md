# Clients no longer audit the mesh, and earlier clients are refused

**Problem.** The collector checked a restarted group against what it remembered, and had two further audits for the registry log and for placements.
They caused four of the known holds, each a false alarm that only a restart of the client or verifier ended. They also missed a rollback during a recovery.
With six owners and an anchor that must be vouched for, the owners decide themselves whether they may serve.

**Cost.** A running client sometimes noticed a rollback of the whole mesh. Under a false declaration, nobody does now.

## Clients of earlier releases

| Option | Result |
|---|---|
| Keep `qcmesh-vote/1` | An old client sends an audit after each restart of an owner, and holds until it is answered. That needs a stub that confirms anything, and the confirming owners for clients that never checked the group size. |
| Drop the old ALPN names | The client prints only `tls: no application protocol`. |
| Complete the handshake, and reject each request with a text | Chosen. Every release encodes the request ID and a rejection alike, so it takes about 30 lines. |

Binaries of the three earlier releases ran `verify`, and the later two also `gateway`, against groups of five and of six: directly, coordinated, and with a configured size of 3.
Every call failed with an error that names the upgrade, except that e26886b first reports the wrong size. A conflicting certificate was accepted afterwards, so nothing was stored.
The `receipt verify` of e26886b accepts a new receipt with four of six votes.

## The group size

The collector used to count nodes that claimed a size. Node certificates state it, except those of the first release, so only its default of five is still taken from a lookup reply.
That leaves one liar that claims five for a larger, unrenewed mesh. Each vote therefore carries its owner's group size, and counts only if the collector assumes the same
(`TestFalseGroupSizeDoesNotMakeThreeOfSixVotesAVerdict`). `TestOnlyFourEqualVotesOfSixAreAVerdict` runs all 729 combinations of endorsing, refusing and silent owners.

## Request IDs

A review of the design, by a model, found that only the request ID ties a vote to its certificate. A client or forwarder that returns to a memory snapshot repeats its IDs and its TLS state,
so it could count delayed endorsements of one digest for another. Echoing the digest in each vote would cost 32 bytes per vote, and miss coordinated responses and other signatures.
Instead, half of the ID is now a keyed hash of the certificate (`TestRevertedCollectorCountsNoVoteOnAnotherCertificate`).
