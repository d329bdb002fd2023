# Checking direct votes

The collector was written without tests, and then reviewed and simulated by a model that had not written it.
The question was whether a client that counts votes can give a wrong verdict, and how the simulator should judge it.

## How the simulator judges a client

The simulator runs the production collector as a Go client in both modes, and as a verifier's forwarder. Peer messages are datagrams there,
but the collector relies on ordered connections, so those are modelled as two queues that stall, reset or stay half open.

| Option for P2 | Verdict |
|---|---|
| Ask the collector which votes it counted | Rejected: the check would believe the code under test. |
| Count the owners from which any reply reached the client since the call began | Rejected: replies to other calls would excuse a verdict. |
| Record the frames of each request ID on the simulated network | Chosen. A vote counts only if it comes from an owner of the key, for this certificate, in answer to a request that left after the call began. |

The first 8,000 schedules had 8 failures, all from a check that was too strict: a proof arrived during an audit, after the deciding votes.
A later run had false P2 failures, because the checker located a key's group after its epoch had been compacted. No schedule gave a wrong verdict.

Random schedules rarely catch the design's mutants, because gossip and anti-entropy repair the damage first, so each has a scenario too.

| Mutant | Of 200 random schedules | Violation |
|---|--:|---|
| One vote too few | 141 | P2, P9 |
| A vote before fsync | 65 | Mark durability |
| An owner stores unverified conflicts; unverified proofs | 25; 26 | Signer status; P4 |
| Votes count a signer with a known proof | 10 | Pending evidence |
| Agreement on the verdict only | 2 | P4 |
| No union of marks | 2 | `possiblyAcceptedDigests` |
| No discard rule | 0 | Mark durability |
| A vote counted for the wrong node; a believed group size | 0 | P9 |
| No audit | 0 | The rollback audit |
| A repair waits for silent owners; an uncounted vote fences | 0 | Progress |

Moving most calls to clients left "one reply answered several merges" in 1 of 400 schedules. A batch of calls at one coordinator raised that to 133 of 8,000.

## What the review found

| Fault | Fix |
|---|---|
| A coordinated client read every background page from the verifier that had first answered. A revoked one could hide its revocation for as long as it ran. | Pages come from any of three verifiers. |
| Only the first deciding vote was compared with the directory, and lookups used the open connection of a revoked key. | All deciding votes; lookups check their links. |
| One owner's rejection ended a call for good while others were merely holding. In a lookup, a dead seed hid a real rejection. | A rejection is final if it blocks a majority, or if no verifier serves the client. |
| Ended calls left a backlog only from its oldest end: 10,001 elements for one waiting call. | A sweep whenever the length has doubled. |
| A small group size that too few endpoints confirmed looked like a lost majority. | An error that names the setting. |

Two faults stay, because a client cannot check the authority's signature:

- A liar's address book version, key generation or placement on an unreachable group is believed until the client restarts. That halts a client and forges nothing.
- Without `replicas` in its configuration, a client can be told too small a group size by a majority of three or fewer endpoints, or the size 5 by one verifier
  of a larger group. Asking the nodes that a reply lists was rejected: one liar would name its accomplice.

## Retries and recovery

Fifteen verifiers on one core, with 200 clients at 1,500 certificates a second, were stopped for 10 s. The first guess was that recovering owners ask each other
for votes. The logs showed peer handshakes timing out instead: they shared one queue with 3,000 client handshakes. They now go first.
Each figure is one run on a busy machine.

| Load | Seconds until ready, one queue | Peers first |
|---|--:|--:|
| Almost none | | 5.9 |
| Direct votes | 12.7 | 6.8 |
| Coordinated | 15.0 | 7.0 |
| The first release's load tool | | 17.6, and 8.9 in a second run |

A profile of that second run showed signature checks for the groups that were already serving, and no forwarding among its largest entries.
