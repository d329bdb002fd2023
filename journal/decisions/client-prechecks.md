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

A prechecked request also needs no check if a verified record already has the bytes of each of its signatures, as after a call over gRPC or with a receipt. At first such a re-check returned to the queue like any
other that meets a verified record. Without IFMA it took 549 µs against 214 for a new certificate, and 2,053 against 411 with 32 signatures, which was the largest gap between the kinds of request.
With IFMA, on three shared CPUs and in three alternating pairs of `go run ./cmd/interfaces --parts requests --rows '^(New|Re-check)'`, the verifiers' 156, 161 and 165 µs fell to 32, 47 and 50.
With 32 signatures, 485, 530 and 538 fell to 64, 112 and 143. Without the row `New` nothing changed: owners still check every request in an epoch that has had no new certificate in the current minute,
because they choose the treatment before they read the record.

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

**Disk space.** An owner checks a random 1 in 64 of the requests that it could skip, and for 24 hours all requests of an identity that has sent an invalid signature as prechecked. It stores that list, which a restart
once cleared. An identity thus stores 64 forged records per owner and day on average, and over 1,500 with a probability below 10^-10. A sampled certificate is still stored as unverified, so that all owners have one fingerprint.
The time is finite because an unverified orphan whose epoch ID goes to another epoch counts as forged, and named an honest client [until that was fixed](../bugs/salvaged-record-names-honest-client.md).

**Early votes.** A recovering owner votes at once only above each epoch's highest stored round. A review found that one forgery at round 2^64 - 1 ended that for the epoch, so that two further failures held its new keys.
Peers list up to eight such rounds separately, but a forger can send more. So an owner also samples any round that is more than 64 per stripe above one that it has checked. The effect remains for that many rounds: removing it needs the highest *authentic* round, and the index had no predecessor search. [A later change](authentic-round-bounds.md) added one, and removed that sampling rule.

## Tests

The simulator has a kind of schedule with prechecking clients and forgers, whose checker also requires that no verified record and no read has a forged statement. 15,000 such schedules passed, of which 5,782 had a
majority endorse a forgery. 21 mutants each remove one rule above, and each is detected. Three were not at first: their scenarios showed only a lack of progress or a panic, so two scenarios and one mutant were rewritten.
With prechecks forced on, the client's, the gateway's, the verdicts' and the operations' tests and two `chaos` runs of 108,000 requests passed. `chaos` has no forger.

## First results: the gain was small

`bench/cmd/prechecks`: one group of six, the default mix on 2,200 signers so that the owners have all key tables, three alternating rounds of 3 or 4 s. CPU is in µs per certificate, for all verifiers plus the load generator with its clients.
"Tables" is a client with the node's assembly and key tables (a patch at the time).

**An EPYC without IFMA, two CPUs per node, 200 clients, 3,000/s.** Two meshes ran at once; these are the first one's figures. The host withheld 110 to 218 CPU seconds in each round of about 33 s, so the latencies say little.

| | Owners check | Client checks | Tables |
|---|---|---|---|
| CPU | 1,164 + 373; 1,096 + 352; 1,054 + 359 | 811 + 646; 694 + 654; 703 + 660 | 735 + 487; 720 + 430; 774 + 442 |
| p99 ms | 84, 32, 5.5 | 113, 29, 52 | 7.8, 40, 59 |
| `acceptances` of 15,000 records, s | 2.3, 1.3, 1.3 | 5.3, 5.4, 4.9 | |
| Two nodes killed for 1 s: CPU, which misses part of theirs | 957 + 366; 923 + 366; 944 + 348 | 696 + 716; 673 + 707; 660 + 687 | |
| p99 ms | 59, 24, 27 | 6.1, 26, 28 | |
| 15,000 forgeries a second on new rounds, which lie if clients precheck: verifiers' CPU | 1,807; 2,306; 2,250 | 1,997; 2,361; 2,050 | |
| p99 ms | 69, 22, 30 | 58, 29, 62 | |
| Of 60,000 forgeries: endorsed by a majority | 0 | 6, 42, 25 | |

**The same processor, one CPU per node, 20 for 50 clients.** The host withheld 0 to 29 CPU seconds per round of 21 s.

| | Owners check | Client checks |
|---|---|---|
| 3,000/s: CPU | 999 + 372; 1,052 + 401; 1,032 + 453 | 771 + 676; 770 + 684; 710 + 815 |
| p99 ms | 3.8, 3.7, 8.6 | 5.5, 5.8, 11.9 |
| 12,000/s: CPU | 480 + 271; 489 + 287; 479 + 240 | 334 + 710; 341 + 692; 336 + 693 |
| p99 ms | 127, 83, 326 | 57, 45, 25 |
| 50,000/s offered: verdicts a second | 15,956; 16,201; 15,203 | 13,889; 16,865; 23,402 |

**An EPYC with IFMA, everything on four shared CPUs, 50 clients, 3,000/s.** Only CPU time is comparable.

| | Owners check | Client checks | Tables |
|---|---|---|---|
| IFMA | 657 + 237; 701 + 248; 642 + 239 | 559 + 451; 558 + 443; 543 + 465 | 605 + 297; 646 + 302; 552 + 296 |
| `GODEBUG=cpu.avx512f=off` | 867 + 208; 814 + 211; 752 + 211 | 582 + 452; 544 + 436; 543 + 438 | 645 + 322; 626 + 321; 571 + 314 |

One check of nine signatures there takes 161 µs and 44 KB of garbage with curve25519-voi. The assembly takes 68 µs without tables and 19 with them, or 177 and 43 without AVX-512. So six owners with tables cost about as much as one client without.

Prechecks stayed off by default after these runs.

## The cause

A profile at overload showed that only 22% of the votes were unchecked. The client checked every offered certificate with curve25519-voi, which took 68% of its CPU, and left a certificate to the owners
whenever four checks per thread were open. Re-verification by anti-entropy, the first suspect, was under 0.1% of an owner's profile, and the generator signs before its timed part.

The fix is the node's verifier in the client, with one cache per process. The public packages therefore now link the signature assembly. P9 already relied on that code, in the owners.

## Choosing the default

An EPYC (Zen 3) without IFMA, two vCPUs per node, 16 clients in one process, the default mix on 20,000 signers, three alternating rounds of 4 s. The host withheld under 6% of a round's CPU time.
CPU is that of the verifiers plus the generator. The clients share one cache, so they warm up 16 times faster than separate processes would, and their tables stay in the CPU's caches.

| 3,000/s, tables of 4.5 KiB | p99 ms | CPU |
|---|---|---|
| The owners check | 3.2, 2.9, 4.1 | 1,077 + 359; 1,001 + 348; 1,008 + 365 |
| **The client checks if it has the tables** | 2.9, 3.1, 4.2 | 839 + 459; 835 + 478; 833 + 482 |
| The same on the goroutine that calls `Submit` | 3.6, 3.5, 4.5 | 830 + 424; 847 + 440; 862 + 452 |
| The same, and a call may wait for a busy worker | 3.6, 3.0, 3.5 | 854 + 482; 848 + 451; 855 + 486 |
| The client checks everything, and builds tables first | 3.6, 8.3, 3.7 | 800 + 519; 820 + 541; 810 + 508 |
| The client checks everything, with no tables | 4.5, 4.9, 4.3 | 803 + 570; 773 + 553; 769 + 572 |

| 3,000/s, [tables of 1.5 KiB](compact-key-tables.md), another sandbox | p99 ms | CPU |
|---|---|---|
| The owners check | 4.1, 4.5, 3.6 | 1,154 + 405; 1,139 + 408; 1,086 + 353 |
| **The client checks if it has the tables** | 3.0, 3.4, 2.8 | 869 + 513; 873 + 528; 808 + 468 |
| The client checks while the owners vote | 3.2, 3.5, 2.6 | 978 + 518; 964 + 538; 930 + 493 |
| Each signature at three owners | 3.9, 3.5, 3.3 | 997 + 384; 1,012 + 389; 975 + 350 |
| Two nodes killed for 1 s: the owners check | 4.7, 4.6, 4.8 | 1,013 + 378; 982 + 377; 942 + 357 |
| The client checks | 3.9, 3.7, 3.1 | 804 + 502; 780 + 486; 765 + 456 |
| 15,000 forgeries a second: the owners check | 15.5, 15.3, 13.3 | 2,431 + 422; 2,421 + 410; 2,392 + 387 |
| The client checks, and the forger lies | 14.1, 13.8, 13.6 | 2,469 + 560; 2,417 + 539; 2,401 + 503 |

No forgery was endorsed by a majority. The spray preceded the holds for forgeries in [overload-control.md](overload-control.md).

| Overload, tables of 4.5 KiB | Offered | Verdicts in the last second |
|---|--:|---|
| The owners check | 45,000 | 21,800; 22,600; 23,400 |
| The client checks if it has the tables | 100,000 | 37,900; 44,600; 48,600 |
| The client checks everything | 100,000 | 47,000; 54,300; 46,700 |

`bench/cmd/interfaces` on four shared CPUs of a loaded Zen 5 machine, 7 signatures, 128 open calls, three alternating rounds. Cells have thousands of verdicts a second.

| | The owners check | The client checks |
|---|---|---|
| Go client, IFMA | 10.5, 11.5, 15.2 | 15.5, 17.4, 18.9 |
| Go client, AVX2 | 7.7, 8.8, 8.8 | 13.5, 13.6, 16.7 |
| Gateway, gRPC stream, IFMA | 9.6, 9.9, 10.8 | 11.7, 15.6, 15.6 |
| Gateway, gRPC stream, AVX2 | 6.9, 7.5, 7.8 | 12.0, 12.5, 14.4 |

The gateway's own CPU rose from about 62 µs per call to 73 with IFMA, and to 100 without.

## Decision

**A client checks a certificate if at most four of its signers lack a table.** Otherwise the owners check it, and the client builds the tables meanwhile. That takes about as long as a check by the owners, so it needs no signal of load.
`Submit` checks on a worker, because a check on the caller's goroutine delayed the caller's next calls. Allowing four missing tables raised the unchecked votes of a 7 s run from 81 to 84%, on different machines.

| Rejected | Why |
|---|---|
| Checking everything (`bench/rejected/precheck-every-certificate.patch`) | p99 was higher, for 3% less verifier CPU. |
| Checking while the owners vote (`precheck-while-voting.patch`) | No lower p99. The mix has invalid certificates, which make honest clients forgers: unchecked votes fell from 81% to 66 to 69%. |
| Dividing the signatures among owners (`divide-signatures.patch`) | Three liars and one honest owner would accept a forgery, against P9. It also saved only half as much. |
| Prechecks only while owners report load | Not built: at 3,000 a second it is the first row. |
| A tombstone for a forged record | Erasing one lets an owner copy it again without end, and a tombstone is a further state. Leaving the record in place needs neither. |
| Keeping the valid statements of a forged record | It needs a state per signature, and protects nothing. |
| Storing a sample as verified | About 9% of all records would differ between owners, and be copied and written twice. |
| Authenticating every record for retention's ages | The index could then date no epoch. |

## The chosen design at each rate

The EPYC without IFMA, with six nodes on 16 vCPUs and one disk, and the generator on the other 16. Three rounds of 3 s, or 5 s at 3,000 a second. The host withheld 0.2 to 2.7% of a round's CPU time.

| Offered | Verdicts in the last second | p99 ms | CPU of the verifiers; of the generator |
|--:|---|---|---|
| 3,000 | All | 3.2, 3.2, 3.3 | 847, 846, 850; 486 to 518 |
| 15,000 | All | 7.7, 6.0, 6.6 | 330, 302, 322; 391 to 407 |
| 22,000 | All | 11.8, 10.4, 9.2 | 281, 264, 261; 348 to 350 |
| 30,000 | All | 18.5, 18.1, 13.7 | 241, 229, 223; 272 to 275 |
| 45,000 | All | 42, 34, 30 | 242, 222, 211; 221 to 225 |
| 60,000 | 49,000; 51,800; 52,600 | 462 to 965 | 215, 205, 193; 203 to 207 |
| 75,000 | 53,600; 54,700; 55,500 | 1,000, the timeout | 217, 201, 201; 177 to 182 |

The goal of 840 µs at 3,000 a second is missed by 1%. The prototype's 78,000 is not reached. At 75,000 the owners still check 11 to 12% of the certificates, which is 22% of their CPU time: by design the re-checks,
the samples and each epoch's first certificate, and also any that a busy client leaves to them. The generator then uses about 14 of its 16 vCPUs, 55% of that for signatures, so it may be the limit.

Not measured: any latency or saturation on a quiet machine with IFMA, clients in separate processes, and a gateway under a spray or a failure.

## What it costs

- **Listings and exports check each unverified record at every owner,** so exporting all history returns most of the saved CPU time, although as paced background work. They now check 12 records per batch. With six owners on four CPUs, `acceptances` of
  36,000 records took 4.7 s instead of 3.9 with IFMA, and 7.2 s instead of 3.0 without; one run each. Dividing those checks among the owners was not built: the command would need a second pass for each mark whose owner has failed or lags.
- **A re-check with other signers** is checked by the owners, together with the stored signatures that it lacks.
- **A client checks a call before it has room to send it,** so at overload it also checks calls that time out.
