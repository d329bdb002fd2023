# Early votes ignore forged rounds

## Problem

A client that lies must never cause a hold of another's key. A recovering owner votes at once only above the highest round that its peers list, and they listed every stored round.
So an unverified forgery 30 rounds above an epoch's latest held those 30 keys, once an owner refilled and two more failed.

Owners checked any round that was more than 64 per stripe above a checked one, which seemed to limit the damage. It did not. After one authentic, enormous round, every round below it was within that limit.
Nine forgeries then filled the list of outliers, the enormous round became the highest, and all new keys of the epoch held. `TestForgeryAboveTheLatestRoundHoldsNoKeyDuringARefill` has both cases, and failed in both.

## Options

| Option | Outcome |
|---|---|
| Always list the highest checked round plus the allowed lead | Those keys would hold without a forgery too. |
| List the unverified rounds at the top separately | The forged key itself still holds, and nearly every record is unverified. |
| The recovering owner copies the top of each epoch in advance | Up to 3,072 keys per epoch, and no help in the second case. |
| A quick list as before, then an authenticated one | The tolerated failure comes sooner for old epochs, but a forgery still causes holds between the two lists. |
| Each owner authenticates an epoch's top when it becomes idle | Needs stored state, which copies and imports would have to maintain. |
| **The peer authenticates its records from the highest round down** | Chosen. The list is a function of the authentic records alone, which a property test checks. |

## Design

`Store.VisitRoundsDescending` merges an epoch's rounds from the log's tail and from the runs, and reads 16 entries of a run at a time. The peer skips each round whose record is a forgery.
A run of an earlier release has no order and no unverified record, so its highest round ends the search.

A round is now an outlier only if no authentic round is within 4,096 below it. An ordinary epoch therefore costs at most two reads and two checks. The earlier rule also
listed clusters of enormous rounds, which would have needed nine checks for every epoch. Two adjacent enormous rounds now count as the epoch's highest; only a quorum of signers can create them.

The limit of 64 rounds per stripe is gone, so certificates with random rounds may skip the owners' check too. The sample still bounds the forgeries that a search must skip.

## Safety

An unverified record with an invalid signature means no record, at every owner and for ever. A peer that omits it therefore says what a peer without it would say, and the argument for early votes is unchanged.
The model's read of a key already is "a highest round that shows that there is none". A value counts as a record if the peer lacks its epoch, or cannot decode it.
Three mutants count a forgery, omit an authentic unverified record, and stop at the first forgery. Each is detected.

## Cost

Each peer now reads and checks up to two records per epoch, newest epochs first, as paced background work. By the figures in [client-prechecks.md](client-prechecks.md), one check takes 70 to 180 µs, so 182,000 epochs need 25 to 65 s of CPU time; that is an estimate.
The reads alone took 8.9 s, for 934,000 reads of 780 MB, on the `NinetyDays` store of `BenchmarkLargeStore` with a cold page cache. That was one run on three shared CPUs.
The first vote does not wait: until its epoch is listed, a key is copied from the peers. Only the tolerance of further failures begins later for old epochs.
