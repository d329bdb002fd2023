# Votes from both sides of a quarantine formed a receipt

**Found by** a model that reviewed the second release.

**Symptom.** Two votes from before a stored quarantine, and an isolated owner's vote from a minute after it, were a valid receipt for a refused certificate.

**Cause.** Nothing tied the signed votes to one request.

**Fix.** Each vote is bound to its request.

| Option | Result |
|---|---|
| Equal registry sizes | The isolated owner has exactly the early size. |
| A nonce in a version 2 leaf | Released clients need version 1 votes, so anyone could still ask for those. |
| A bound on all vote times | A mesh with wrong clocks would issue no receipts, and some issued ones would become invalid. |
| Signing only after coordination | Five coordinations per receipt |
| The request ID as the leaf's Merkle sibling | The first guess. It keeps version 1, but a dishonest client repeats the ID. |
| **That sibling, with a flag for an isolated owner** | Only a flagged vote needs agreeing clocks. |

A dishonest client could then still join votes that were about 30 s apart, or further by an isolated owner's clock error.

**Second fix.** No rule for checking votes can close that window without clocks: the isolated owner cannot tell a late request from a delayed one. So the option that was first rejected for its cost was built.
An owner signs only after a majority has endorsed the certificate in a merge of its own, which began after the request arrived. Each signed vote thus proves a real acceptance, and none follows a stored quarantine.
Owners no longer set the flag, and checkers still apply it to older votes.

**Cost.** A signed batch holds 128 votes instead of 256. A receipt takes a further round trip and 40 peer messages, and is held if the owners cannot reach one another. At 333 receipts a second on five nodes of a shared machine, verifier CPU per certificate rose from 5.5, 5.5 and 5.2 ms to 8.6, 7.3 and 7.8 ms in alternating runs.

**Tests.** `TestVotesFromBothSidesOfAQuarantineFormNoReceipt`, which now requires that the isolated owner signs nothing, also without a delay; `TestBothImplementationsApplyTheMajorityRules`.
