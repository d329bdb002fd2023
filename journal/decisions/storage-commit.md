# Storage commit path

## Problem

A real group sees about 300 records a second, so most commits hold one record and the sync is nearly
the whole cost. A saturated node writes 200 MB a second and re-reads recent values on its event loop.

## Write methods

p50 latency / CPU per commit in µs. One writer, 1,000 commits, one run on an idle 32-vCPU AMD virtual
machine with ext4 on a virtio disk. The file was prepared before the timed part.

| Method | 1 KiB | 16 KiB | 180 KiB |
|---|---|---|---|
| fdatasync, growing file | 224 / 171 | 472 / 282 | 628 / 442 |
| fdatasync, fallocate | 161 / 129 | 373 / 235 | 557 / 381 |
| fdatasync, prewritten | 137 / 87 | 178 / 117 | 265 / 203 |
| O_DIRECT and O_DSYNC, growing file | 218 / 169 | 357 / 240 | 330 / 181 |
| O_DIRECT and O_DSYNC, fallocate | 169 / 121 | 251 / 178 | 324 / 166 |
| O_DIRECT and O_DSYNC, prewritten | 153 / 106 | 162 / 111 | 221 / 146 |

`go run ./storage/commit -commits 1000` in bench/ includes the preparation, in steps of 256 KiB.
CPU µs per 1 KiB commit in three runs, with the machine busy (load average about 170):

| Method | Growing | fallocate | Prewritten |
|---|---|---|---|
| fdatasync | 210, 202, 229 | 175, 158, 153 | 130, 174, 175 |
| O_DIRECT and O_DSYNC | 157, 200, 203 | 122, 183, 159 | 109, 87, 175 |

Chosen: fdatasync, and a commit under 64 KiB that extends the file also writes up to 256 KiB of
zeros. Larger commits do not, because prewriting doubles the bytes written.

O_DIRECT was slower for small commits when idle, equal or faster when busy, and saves about 1 µs per
record in large ones. It was rejected because every re-read that misses memory would wait for the
device on the event loop: about 85 µs at p50 and 1 to 2 ms at p99 in the experiment below, against
10 µs from the page cache. It was not tried in the whole server. Direct writes for small commits only
were adopted later: see direct-commit.md.

## Keeping recent values in memory

At first the buffer released a record once it was durable, so every re-read was a `pread`. On a
five-node mesh under `qcmesh load --rate 20000`, one owner read 11,549 values for 93,615 writes:

| Distance behind the durable end | Reads |
|---|---|
| Not durable yet | 431 |
| Under 0.5 MiB | 2,495 |
| 0.5 to 4 MiB | 4,862 |
| 4 to 16 MiB | 2,743 |
| More | 1,018 |

The buffer now keeps the last 0.5 s, up to 16 MiB. At that rate this is about 7 MiB, which covers
between 66% and 91% of the former `pread` calls. The gain in CPU was not measured in the server. In
the index benchmark at 40,000 records a second, whose re-reads are spread evenly over 1.7 s, there was
none (8.4, 8.0, 8.5 µs before; 8.1, 8.4, 8.5 after; batch 128), and peak RSS rose from 40 to 59 MiB.

## Failed: dropping old segments from the page cache

System time per record sometimes tripled while the page cache grew, probably from the first touch of
the virtual machine's memory. `POSIX_FADV_DONTNEED` on all but the newest 16 segments should have
recycled the pages. It gained nothing (2.82, 2.62, 2.25 µs per record against 2.43, 2.55, 2.23; 6 million
keys, busy machine), and a Get of an old key went from 10 to 85 µs at p50.

## Format decisions

- A checksum includes a random per-file salt and the offset. Salvage searches byte by byte for the
  next record, and must not accept a record image inside a value.
- The first record of a commit carries a flag. Only one commit is in flight, so a flagged record after
  damage proves corruption, and other damage after the known durable end is a torn write.
- The manifest lists a segment before its first write, so that the loss of the last one is noticed.
- Open rewrites the last commit, because a second fsync after a failed one can succeed without writing.

## What the tests missed

Review found that relocation dropped the records of a second pruned range before that range was in the
manifest; a crash would have left index entries without records. Of seven bugs then inserted on
purpose, that one included, the tests caught five. They missed "do not truncate a torn commit" and "leave
superseding records out of the relocation end". Each now has a test that catches it.
