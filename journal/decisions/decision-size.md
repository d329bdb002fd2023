# The bytes of a decision

## Problem

A decision took about 810 bytes of each owner's disk. The goal was 650 with nine signatures, index included. **It is not met: it takes 681, and 688 with rewrites and padding.**

## Account

With nine signatures and a client name of 15 bytes, by the layouts:

| Bytes | Before | Now |
|---|--:|--:|
| Signatures and digest | 608 | 608 |
| Client name | 15 | 15 |
| Rest of the value | 45 | 9 |
| Record header | 32 | 32 |
| Index | 34 | 17 |
| All | 734 | 681 |

`bench/cmd/largestore account` reads a stopped node's store. After `qcmesh load --rate 570` with the default mix:

| Bytes per decision | Owners check, 60 s | Clients precheck, 90 s |
|---|--:|--:|
| First version, with 8.9 signatures and a name of 19 bytes | 663 | 663 |
| Index, in small runs | 19 | 21 |
| Later versions with the time of a re-check | 17 | 18 |
| Other later versions | 21 | 22 |
| Padding | 2 | 1 |
| All but the registry | 721 | 724 |

Most later versions in the first run added signatures, because the load re-checks with other signers. Prechecks add no writes.
The registration of 20,000 signers wrote 17 MB once, which was 470 and 320 bytes per decision in these short runs.

## Changes

| Change | Gain |
|---|---|
| A short form for one statement set and its mark, which repeated the digest and the members. The flag of an unverified record is a bit of its first varint. | 36 bytes, and 2 more if unverified |
| A leaf stores each field as the difference from its lowest value, in the bits that its section needs. One enormous round widens only its section. | 17 bytes |
| At most 4,096 re-checks an hour are recorded to the second, and as many to the hour. The limit was 64 a second, and each rewrites its record. | By calculation, from at most 11% of a group's mean traffic to under 1% |

## What 650 would take

The signatures and the digest do not compress. Aggregated signatures, or only a threshold of them, could not become evidence again. That leaves 42 bytes.

| Not built | Gain | Cost |
|---|--:|---|
| A dictionary of client names | 13 | Values would depend on a store's metadata, which a salvage can lose, and which differs between owners. |
| A header of varints | 7 | A second record layout in every reader, the journal and the refill |
| The three zero bits of each signature | 3 | A copy of the signatures at each read |
| No fingerprint in the header, and one checksum | 12 | A salvage could not name a damaged record that no run has yet, so different damage on several disks would need a restore. |

The first three give 658. Only the last reaches the goal, and it weakens a repair for 2% of the disk.
