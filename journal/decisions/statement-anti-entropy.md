# Any two stored statements meet

## Problem

A statement is in a record or in [the list](statement-list.md), at some of the key's owners. Of the possible pairs, only two records, or two statements that one request brought together, were compared while the owners stayed active.
A tester showed [two lists that never met](../bugs/unrecorded-statements-never-meet.md), and suspected by reading that a list never meets a copied record. The simulator confirmed that.

## Two lists

| Option | Verdict |
|---|---|
| Run the recovery's copy by bucket fingerprints continuously | Rejected by reasoning. Two lists with a conflict differ for ever, because each keeps its first statement. During a bulk check of sealed keys all 256 buckets differ, so each pass would move the whole list, 13 MB, from each of five peers. It would also rewrite each entry whose time is later at the peer. |
| Push each new entry with the transfer's message | Rejected by reasoning. It needs no new message, but after a restart neither side knows what the other has, so each restart moves ten whole lists. |
| A cursor into each peer's order of additions, and the fingerprints as a filter | Chosen. Each entry is offered once per peer and start, whether or not the lists converge. Entries in equal buckets are skipped, so a restart with an equal list copies nothing. |

- The cursors are in memory and belong to the peer's boot. An owner announces its last sequence number every 200 to 250 ms, and only if its list is not empty.
- A peer pulls one page of at most 1,024 statements per announcement. A flood therefore cannot raise the cost. The cursor skips what the flood has evicted, so it reaches a quiet signer's statement within one length of the list, about 32 s.
- A copied statement keeps the time that the owner already has, and is written with the limiter's spare tokens. If a crash loses it, the next start copies it again.
- Unverified statements are not copied. Their holder verifies them once their key is registered, and they then get a sequence number.
- A statement of a key that has moved to another group is not copied. Each holder transfers it, and a copy would hand it back to the owners that already have done so.

## A list and a record

A member's statement for a sealed key can be in either. Comparing at each join would put a disk read into every path that adds a statement, and a refill's import bypasses them all.
Instead the list has a set of uncompared entries. An entry enters it when it is added or loaded, and when the record of its sealed key is written. A serving owner reads those records in batches, off the event loop.
A crash loses nothing, because a start compares all entries. That also finds the conflicts that an earlier release has left in its store.

## Cost

The peer protocol is now version 11.

| Measurement, on four shared cores | Before | After |
|---|---|---|
| CPU seconds of six nodes for `qcmesh load` with 5,000 certificates a second for 10 s, alternately | 17.1, 17.0, 17.6, 17.8 | 17.0, 17.1, 16.5, 15.1 |
| Adding a certificate to a full list, one run | 33 µs | 36 µs |
| Loading a full list, one run | 0.32 s | 0.31 s |
| Serving and joining a page of known statements, without encoding | | 1.0 ms |

By calculation from the last row, five peers at the highest rate take about 3% of an owner's event loop. A request for a sealed, unpruned key causes one more read of its record, in the background.
