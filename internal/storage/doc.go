// Package storage is a key-value log: a checksummed, segmented write-ahead log with group commit
// that holds the only copy of each value, and an index from keys to log positions.
//
// The index has two parts. The newest entries are in memory, in log order (recentIndex). All
// entries before the checkpoint are in immutable files sorted by key (run), which a background
// goroutine merges. Open replays the log from the checkpoint.
//
// Each run indexes a range of the log. Once that range is large, the run is a partition, and is never
// merged with younger runs. runIndex has the bounds of each key space per run, or per group of old runs.
//
// An entry's delta is its hash minus that of its key's entry in the older runs, so the deltas of a span
// add up to the hashes of its latest records. To keep that true, an entry leaves the index only if its
// key is pruned, or in a merge that adds its delta to a newer entry.
//
// # Files
//
//	MANIFEST       format version, store ID, origin, checkpoint, pruned ranges, and the list of files
//	MANIFEST.copy  a recent manifest, read only if MANIFEST is damaged
//	BASE-SALT.log  a segment: the log from position BASE
//	SALT.run       a run
//	SALT.journal   the newest small commits; removed by Close
//	GROUPS         a cache of the groups' space tables
//	ID.filter      a cache: the Bloom filter of a group in which many lookups find nothing
//	SCRUB          a block, with the store ID as its salt, of the salt of the file that was scrubbed last
//	FILE.CORRUPT   an empty marker that makes the next Open repair FILE
//	CORRUPT        the same for the journal and the log after the checkpoint
//
// Integers are little-endian and checksums are CRC-32C. A block is a payload followed by its
// checksum XOR a hash of the file's random salt and the block's offset, so it verifies nowhere else.
// The upper half of a salt is the store ID.
//
// A power loss can destroy every 4,096-byte sector that is being written. So no write, in a commit or
// in Open, touches a sector that has the only copy of a durable record.
//
// # Segments
//
// A segment is a sequence of batches. A batch is the records of one sync, padded with 0xA7 to a
// multiple of 4,096 bytes, so that no batch shares a sector with an earlier one. A record is a
// 32-byte header block followed by the value:
//
//	tag (1) | value length (3) | space (4) | round (8) | fingerprint (8) |
//	value checksum (4) | header checksum (4) | value
//
// The tag is 0xD0, plus 1 in the first record of a batch, plus 2 in the last, plus 4 in a tombstone.
//
// # Journal
//
// A small commit writes one frame, which is a block padded with zeros to whole sectors:
//
//	position (8) | segment salt (8) | length (4) | records | checksum (4)
//
// Frames follow one another from offset 0, and their records continue the active segment without
// padding. The commit that finds no room writes the records of all frames and its own as one batch.
// The next frame is then at offset 0 again. Open ignores the frames before the end of the segment.
//
// # Runs
//
// A run is a sequence of sections of 8,192 entries (the last may have fewer) and a footer:
//
//	section       leaf blocks | fence block | filter blocks
//	leaf block    up to 64 of: space (4) | round (8) | value length (4; 2^24 in a tombstone) |
//	              fingerprint (8) | position (8) | sum of the run's deltas so far (8)
//	fence block   the first key (12) of each leaf block
//	filter block  a 480-bit Bloom filter; one block per 40 entries, selected by the key's hash
//	footer block  the first key (12) of each section | a row per space
//	row           space (4) | lowest round (8) | highest round (8) | bitmap of the 64 highest rounds (8) |
//	              entry count (8) | sum of deltas (8) | earliest time (8) | latest time (8) | bitmap of runs (4)
//
// A legacy run has no sums in its leaves, and its rows end before the entry count.
//
// GROUPS has one block per group, whose salt is a hash of the salts and sums of the group's runs:
//
//	salt of the first run (8) | run count (4) | row count (4) | rows
//
// ID.filter has 205 filter blocks for every 8,192 of a group's keys, and then one block with the first key (12) of
// each such section. ID is that same hash, and the salt. That of the last block is its complement.
//
// # Manifest
//
// The manifest is one block with salt 0, replaced by rename. After the magic, every field is an
// 8-byte integer, and a list starts with its length. Every version keeps the magic, the version
// field and the checksum where they are.
//
//	"qcmeshkv" | version | store ID | journal salt | journal size (0 without a journal) |
//	origin | checkpoint | prune pending |
//	list of segments (base | end | salt | list of holes (start | end)) |
//	list of runs (salt | entry count | space count | is legacy | start | end | oldest replaced position | sum) |
//	list of pruned ranges (first space + 2^32 * number of further spaces | round)
//
// Version 3 has only legacy runs, and three fields for each.
// Version 2 also lacks the three fields after the version, has one space per pruned range, and pads batches
// to 512 bytes. Open keeps its segments as they are, and starts a new one.
//
// # Commits
//
// A commit under 64 KiB is one write to the journal, with O_DIRECT and O_DSYNC, which the event loop submits
// through Linux's native asynchronous I/O. Without that interface, or with sectors above 4 KiB, the write is
// synchronous. A writer goroutine appends any other commit to the segment, and calls fdatasync.
//
// # Repairs
//
//   - Open drops a torn last commit. After a crash, damage to that commit or an older copy of the journal looks the
//     same, so the store opens as an older state, which the node's anchor detects.
//   - After a failed write, Open reads the newest commits from the device, because the page cache may hold bytes
//     that the disk lacks.
//   - A damaged run is rebuilt from its partition, and a legacy run from all of the unconverted log.
//   - A damaged segment or journal, or a MANIFEST older than the other files, causes a salvage. It reads that file
//     and the log after the checkpoint, and keeps every record that verifies. A key whose latest record is lost is
//     absent until a peer supplies it or, if no run had that record, has its previous version.
//   - A damaged MANIFEST is replaced by MANIFEST.copy, and without that the salvage reads the whole log. Open fails
//     and changes nothing if the files belong to two stores.
//   - A failed read is repeated three times within 1.1 s. A sector counts as damaged only if it fails each time
//     while the device writes and reads back a probe file.
//   - Every 2 s the store checks that the files which it writes, and 64 of the others, are still in the directory
//     and whole.
//   - The origins empty and salvaged stay on disk until the verifier has recovered from its peers.
//
// # Pruning
//
// A prune first waits a random time of up to 50 ms per MiB to remove, at most 30 minutes, so that a group's owners
// do not work at once. A nearly full disk does not wait. It deletes each segment that is at most 3% live, after
// appending its live records again, and the deadest other segments while dead bytes exceed about 20% of the log. It
// rewrites a run that is at most 3% live, and others while dead entries exceed about 7% of the store. So it writes
// under 5% of the bytes that it frees, unless one of those two bounds applies.
//
// Segments without live records go first, and need only the space of a second MANIFEST. The others need about one
// segment, and a run up to 110 MB. A prune resumes after a restart.
//
// The subdirectories hold the kernel interfaces for commits, and the types that peer
// messages share. These packages may import only each other and base.
package storage
