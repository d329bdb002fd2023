# Commits that share no sector

## Problem

A commit was padded to 512 bytes, but disks write 4,096. Up to eight commits shared a physical sector, and a power loss during one could
destroy the seven acknowledged before it. The store then opened as healthy, because the damage looked like a torn last commit.
Open had the same fault: it rewrote the last commit in place, to repair a failed fsync.

A group sees about 333 records a second, mostly one of 750 bytes per commit. One durable write per commit is the critical path.

## Options

| Design | Log bytes per such commit | Built |
|---|--:|---|
| Pad to 512 (before) | 1,024 | |
| Pad to 4,096 | 4,096 | No |
| Pad to 4,096, and compact sealed segments | 750, but 4,096 in the active segment | No |
| A recycled journal before dense segments (kept) | 760 to 800 | Yes |

The figures in this table are arithmetic. Compaction by relocation gives every record a second position, so each peer would scan it twice and the index
would be written twice. Compaction in place needs a map from positions to offsets on every read. Either leaves up to 64 MiB unreclaimed, which is
49 s of commits, so a small store would never be within 1.2 times its old size.

The first plan wrote segments behind the journal on another goroutine, with a ring of slots. That needs the journal to keep the segment's partial last
sector. Instead, the commit that finds the journal full writes everything as one padded batch. That is the old segment format, it needs no concurrency,
and it replaces the commit per 256 KiB that used to prewrite zeros.

The journal first had a fixed 1 MiB. A test that a pruned store shrinks failed on it, rightly. It now starts at 256 KiB and grows to a sixteenth of the log.
Side by side, the small and the large journal cost the same CPU (2,691 and 2,321 µs per certificate against 2,632 and 2,358).

## Measurements

Release bbf142f, and that release with only the new `internal/storage`. Five nodes each, both meshes at once on one 32-vCPU virtual machine with a
load average of about 120 from other work, so only the pairs are comparable. `qcmesh load --committees 20 --signers 220`; 15 s at 333/s, 5 s at 10,000/s.

| Rate | | Before | After |
|---|---|---|---|
| 333/s | Bytes of one running node per certificate | 1,313, 1,313, 1,313 | 1,018, 1,020, 1,019 |
| | CPU µs per certificate | 3,398, 3,338, 3,203 | 3,433, 3,339, 3,193 |
| | p99 ms | 6.7, 8.4, 7.7 | 6.6, 7.9, 8.2 |
| 10,000/s | Bytes | 871, 875 | 857, 839 |
| | CPU µs | 434, 441 | 390, 398 |
| | p50 ms | 4.4, 4.5 | 5.0, 5.0 |
| | p99 ms | 21.1, 13.5 | 24.5, 14.4 |

The bytes include the registry and the index. At 10,000/s the old store committed through the page cache, and the new one uses the journal, which saves
CPU and was slower in both pairs. A lower `maxJournalCommitSize` might undo that; it was not tried.

## Recovery

- Open syncs the active segment and the journal, and reads them with `O_DIRECT`. What the device has is durable, so nothing is rewritten.
- A torn write can spare a batch's last record and not its padding. Open records a hole there, because a repair would rewrite that sector.
- Each Open creates a new journal. A direct write that outlives a killed process lands in a deleted file, so the lock that waited for it is gone.
- An index checkpoint is always the end of a batch. One within the journal's records would point beyond the segment after a crash.

## Unreadable sectors

`EIO` means a failed checksum on btrfs, and also a device that is away for a minute. Salvaging during the second would turn good records into holes. A read
is therefore repeated, with a probe of the device before each attempt and after the last. Salvage changes no byte of a segment and keeps one that it
cannot read. Reads stop before a hole, or read-ahead would hit the bad sector again and start the next salvage. Only a model of the file system tested this.

## A wrong guess

The crash test reported wrong values for relocated records in 3 of 12 runs on the busy machine. The store was right: the test kept the result of `Get`
across a `GetCached`, which reuses its memory. With a copy, 12 of 12 runs passed.
