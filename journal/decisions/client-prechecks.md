# The client checks the signatures, and owners store them unverified

## Problem

All six owners check every signature. That is 40% of a saturated owner's CPU with IFMA, and more without. In a throwaway prototype,
a check by the client alone more than doubled the saturated rate. That prototype stored the statements as if they were verified, so one lying client
could have held any key and listed any digest.

## What a stored record means

A request may say that it is *prechecked*. An owner may then store its statements and its mark as an *unverified record*, and endorse it without a check.

**An unverified record means the same record if all of its signatures are valid, and no record otherwise.** That depends only on its bytes and on the members of its epoch,
which never change, so every owner finds the same meaning at any time. To *authenticate* a record is to replace it by its meaning.

An unverified record has one statement set and one mark, and is never joined with other bytes:

| The key has | An unverified input | A verified input |
|---|---|---|
| Nothing | Is stored unverified | Is stored |
| An unverified record with the same digest, members and signature bytes | Leaves it unverified | Authenticate, then join |
| Anything else | Authenticate both, then join | Authenticate, then join |

In each cell, the meaning of the result is the join of the two meanings. So meanings only grow, in any order of joins, and the arguments of architecture.md and recovery.md hold for them unchanged.
A key's value goes at most from nothing to one unverified record to verified ones, so copies end. A forged record is not erased, only replaced, so it needs no tombstone.

An owner skips the check only for an endorsement without a receipt, of a certificate none of whose signers has pending evidence. Every other request is checked first, as before.
There are two cases for the vote that it sends without a check:

- **All signatures are valid.** The vote and the meaning of the record are those that a check would have given.
- **One is not.** The client has lied. The record means nothing, as if the request had been lost. The vote goes only to the liar, has no signature, and is worth as much as one that the liar made up.
  An honest client cannot rely on that record, because it would have to send the same invalid bytes as prechecked.

The valid statements in a forged record are lost with it. They never were evidence that anyone else could count on: the liar could have kept them to itself.

## Readers

An unverified record begins with two zero bytes, so `record.Record` fails to decode it. A reader that does not know the new meaning therefore stops with an error instead of believing it.

| Reader | Rule |
|---|---|
| Direct vote | The table above. A request whose check was skipped, and which then meets other bytes or would not be endorsed, returns to the queue for its check. So every refusal, hold for evidence and proof uses verified statements only. |
| Receipt | Never skips the check, and its confirming merge authenticates the record at a majority. |
| Merge from a coordinator, seal confirmation | The coordinator has checked its statements. The owner authenticates its record before the join, so conflicts and marks in the reply are authentic. |
| Quota | Sees the authenticated record, so a forged one exempts no key. |
| `GetRecord`, `record`, `explain`, dispute reads, single-key fetches | Each owner authenticates before it replies. No unverified record is in a `ReadReply`. |
| Anti-entropy, recovery | Copy unverified records without a check, by the table. A refill therefore costs no signature. |
| Fingerprints | That of an unverified record also covers its signature bytes and differs from every verified one. Equal fingerprints thus still imply equal meanings. Otherwise a forgery of an accepted certificate would hide that record from a recovery. |
| Repair | Needs a record with the lost one's fingerprint, which has the same bytes, and joins it by the table. |
| Disputes and void marks | A dispute of a copied, unverified mark is decided by authenticated replies, and the record is authenticated before its mark becomes void. A recovery must not remember the signers of an unverified record as grounds for a dispute: forged ones would let it dispute a mark that it had endorsed and lost. |
| Orphans after a salvage | An unverified record reserves its epoch ID, but is no sample of its epoch. If the ID goes to another epoch, it means nothing. As a sample, a forged one would have made the node discard its store. |
| Exposure, `acceptances`, the retention export | The owner authenticates each record before it lists a mark. |
| Retention's ages | A forged mark in a committee's next epoch would make the current one look superseded, and retention would seal it. So only verified marks give an epoch's first use and last mark. An unverified one counts as a use, which can only delay a prune, as any client's re-check can. To keep those times within a minute, an owner verifies each epoch's first new certificate of every minute. |
| Backups, restores | Copy bytes. |

## The promises

**P1.** An honest client accepts only a certificate whose signatures it or the owners have checked. So each of its W endorsers has a durable record that means its statements and its mark. A later certificate with another digest has
other bytes, so each of those owners checks it, authenticates the record, and finds the conflict. An owner discards a record only if the library that verifies evidence also rejects one of its signatures.

**An honest certificate after a forged one** has other bytes too, even with the same digest and members. The owner checks it, finds that the record means nothing, and replaces it. No conflict exists at any moment, so there is no proof, no wait for evidence and no mark to list.
Owners that it has not reached replace their forged records when they copy it. The cost is one check of each.

**P3.** Evidence and revocations exclude signers by membership, which the owner evaluates for every request, checked or not. Evidence arises only in a verified record.

**P9.** One of the W deciding votes is honest. Its owner has checked the members and the threshold, and either it or the client itself has checked the signatures. Signed bytes contain the mesh's name, which the client learns from any verifier.
A liar could name another mesh with the same signers, so the request carries the name that the client used, and an owner with another name checks as usual.

**Disk space.** An owner checks a random 1 in 64 of the requests that it could skip, and all requests of an identity that has sent an invalid signature as prechecked, until it restarts.
An identity thus stores 64 forged records per owner and start on average, and over 1,500 with a probability below 10^-10. A sampled certificate is still stored as unverified, so that all owners have one fingerprint.
