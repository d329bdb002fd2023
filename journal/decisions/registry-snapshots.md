# A registry that does not grow with its history

## Problem

A year of daily epochs of 2,000 committees is 700,000 epochs, of which 2,000 are in use. The first release kept a Go object for each,
an index entry per member, and the whole log in memory. Aged that far, with every old epoch pruned, one of its nodes had 1,827 MiB RSS and
an 11 MB manifest. Every start and every command replayed the log, and every entry rebuilt a map of all pruned epochs.

## What an old epoch still needs

| Need | Consequence |
|---|---|
| The same `committee` line is a no-op, and another one invalidates its whole update | The definition stays. Otherwise a released log would replay to another state. |
| A refusal has the status of each signer | A hash of the definition is not enough. |
| Markers name barriers by count | A fact about a signer with only pruned epochs still opens a barrier, now without groups. One bit per signer says that it was ever a member. |
| A released caller counts placements to get its `placementOffset` | Every ID keeps its placement, on disk. |
| Split views and the clients' audits compare old checkpoints | Each entry keeps its 32-byte hash in memory. |
| Its ID and its groups | Not needed once the prune is stored: it has no records, and any group can refuse. |

## Design

- An epoch is a row of about 85 bytes until its prune of all rounds is stored. Then it only extends a range. So operators who never prune,
  or never seal, get most of the gain too.
- `*Epoch` is a view that is built on demand, in a bounded cache. An open request may hold an evicted view, and would then miss evidence or a seal.
  Weak pointers let the state update every view that anyone still holds. Evicting by age would have made safety depend on a clock.
- A snapshot is a pure function of the log, and so is the size at which it is taken. A command can therefore ask a majority of group 0 for a digest,
  and download from one owner. A node writes 256 KiB per commit, to alternating slots, and the header last.
- An empty disk replays the signed entries. Installing a peer's snapshot would be faster, but that node could then serve no old entry, and one
  wrong peer would be enough. A refill takes 12 to 15 s per year of history, once.

Considered and not built: old definitions on disk, which puts I/O and a remote lookup for commands into `State.Append`; and a snapshot cached in
`admin/`, which leaves the first command of every copy slow.

## Steps and wrong guesses

| Step | Result |
|---|---|
| Ranges that point into a pool of whole definitions, and an index from signer to every committee that it was ever in | Constant for fixed members. I had taken that for the usual case, but `qcmesh load --aged-epochs` replaces a member every day, as operators may. By calculation that cost 45 to 60 bytes per epoch. |
| Deltas by member index, and an index of the rows only | A member replaced in place: snapshot 6.0 MiB. A list that shifts by one changes every index: RSS 40 MiB after a restart, against 28 for a new mesh. |
| Deltas as dropped and inserted members (kept) | In place: 7.0 MiB, so a byte per epoch worse. Shifted: 33 MiB against 26. |
| A snapshot when the new entries reach 1/2, then 1/4 (kept), of the last one's size | That halves the entries which a command replays. With changing members, a day's apply went from 1.57 to 1.43 times the CPU of a new mesh. The previous step is in that figure too; I did not separate them. |
| Erasing a salvaged store's snapshot in the first flush | Wrong. The store's origin is cleared earlier, so a crash between the two left a snapshot above a missing entry. About 1 in 7,000 random schedules found it; the 400 of the quick test did not. |
| `identity issue` and `restore` decoded the whole journal | 2.0 s and 3.6 CPU seconds for `identity issue`. Reading two bytes of each routine update: 0.1 s. |

Memory after a burst had three causes. The collector does not run while requests allocate nothing, the store evicted its caches only during later
writes, and the free lists kept their peak length.

| RSS, MiB | Before the event | Peak | 12 s later |
|---|--:|--:|--:|
| An overload of 12,000/s for 8 s, with the first two fixed | 31 | 103 to 117 | 51 to 57 |
| The same with trimmed free lists | 28 to 31 | 90 to 95 | 39 to 41 |
| A prune of 3,000 of 6,000 sealed epochs at 500/s (20 s later) | 60 to 68 | 117 to 123 | 63 to 69 |

What remains after the overload includes the store's larger hash table, runtime structures, and the tables of that run's new signers.

## Results

`go run ./cmd/growth` in bench/, at 511ab25: five nodes, 20,000 signers, three alternating rounds, medians with the worst round in parentheses. The
32-core machine was shared, with a load average of 60 to 160, so times are inflated and p99 is mostly noise. "New" is the control of the second column's run;
the ratios in the text use each run's own control.

| | New | 700,000 pruned | The same, a member changes daily | 700,000 never sealed |
|---|--:|--:|--:|--:|
| RSS after a rollover, MiB | 26 (28) | 29 (29) | 36 (40) | 84 (85) |
| RSS after a restart, MiB | 25 (25) | 25 (26) | 33 (34) | 75 (76) |
| RSS after a refill, MiB | 28 (29) | 32 (32) | 41 (43) | 77 (79) |
| RSS after 10 s at 2,000/s, MiB | 45 (52) | 51 (57) | 55 (62) | 94 (101) |
| p99 at 2,000/s, ms | 26 (202) | 30 (874) | 21 (29) | 35 (66) |
| A day's `registry apply`, ms | 389 (467) | 445 (451) | 586 (659) | 1,041 (1,429) |
| A new client's first verdict, ms | 14 (33) | 14 (31) | 14 (33) | 14 (28) |
| Restart, ms | 116 (117) | 196 (214) | 237 (323) | 624 (760) |
| Refill of an empty disk, s | 0.3 (0.4) | 12 (14) | 15 (19) | 13 (14) |
| Slowest command, ms | 376 (395) | 407 (414) | 589 (599) | 1,353 (1,396) |
| Largest command, MiB | 69 (70) | 72 (73) | 74 (78) | 190 (209) |

With unchanged members the medians of RSS, p99, the apply and the first verdict are within 1.25 times a new mesh. With a new member in every committee
every day they are not: RSS is 1.3 to 1.4 times, and the apply 1.5 times, because 700,000 changes are 5.3 MiB of information.

At 7,000,000 pruned epochs with unchanged members (`-days 3500`, 2.4 GB per node), at 4b63ffa and a load average of 60 to 90. The tool aged the mesh, and a script
measured it in the same way, but without the refill and the first verdict:

| | New | 7,000,000 pruned |
|---|--:|--:|
| RSS after a rollover; after a restart, MiB | 31 (31); 29 | 32 (37); 30 |
| p99 at 2,000/s, ms | 6.8 (7.0) | 7.7 (17.3) |
| A day's `registry apply`, ms | 340 (390) | 610 (620) |
| Restart, ms | 110 (170) | 120 (130) |
| Slowest command but `restore`, ms | 340 (390) | 960 (1,060) |
| Largest command but `restore`, MiB | 62 (66) | 84 (111) |
| A start without a usable snapshot | 0.4 s | 59 s, 367 MiB |

The apply probably grows with the journal's directory, which it lists twice: 34,000 names. `restore` verifies every journal file. That took 2.1 s and up to
435 MiB on 32 goroutines, and takes 2.8 s and 58 MiB on four (kept).

`BenchmarkLoadSnapshot`, on 120 groups:

| 700,000 epochs | State, MiB | Snapshot, MiB | Load, ms |
|---|--:|--:|--:|
| Pruned | 5.2 | 1.7 | 13 |
| Pruned, changing members | 11.0 | 7.0 | 25 |
| Not pruned | 61 | 21 | 160 |
| Not pruned, changing members | 99 | 45 | 670 to 1,100 |

A ten-node mesh that bbf142f had aged to 700,000 epochs was ready 31 s after the upgrade, with a peak of 229 MiB, and 0.8 s after its second start. Its manifest
shrank to 484 bytes. A client built from bbf142f connected in 1.7 s, got right verdicts, and read 700,000 distinct placements in three pages.
`restore --all` took 2.9 s and 58 MiB, before the journal change above.

## Left

- Applying a day's entries takes 30 to 55 ms of the event loop on 120 groups, in parts of 128 KiB, at any age. Placement is about a third of it.
- A snapshot is encoded on the event loop. That was 11 to 15 ms during 20,000 new proofs, and grows with the unpruned epochs and the signers.
- Lineage and evidence are never dropped, so new keys for every epoch still grow the state.
