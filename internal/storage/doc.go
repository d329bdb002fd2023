// Package storage is a key-value log: a journal that makes each group commit durable with one sync,
// checksummed segments that are its checkpoints and hold the only lasting copy of each value, and an
// index from keys to log positions.
//
// The index has two parts. The newest entries are in memory, in log order (recentIndex). All
// entries before the index checkpoint are in immutable files sorted by key (run), which a background
// goroutine merges. Open replays the log from the index checkpoint.
//
// Each run indexes one range of the log. Once that range is large, the run is a partition, and is never
// merged with younger runs. So a prune or a salvage concerns only the runs of its own segments. An entry
// stays in its run until the log has lost its record and the run is rewritten; meanwhile lookups skip it.
//
// # Files
//
// The data directory has:
//
//	MANIFEST       format version, store ID, log version, origin, index checkpoint, pruned ranges, and the list of files
//	BASE-SALT.log  a segment: the log from position BASE
//	SALT.run       a run
//	ID-HASH.filter a cache: the Bloom filter of a group of runs in which many lookups find nothing
//	FILE.CORRUPT   an empty marker that makes the next Open salvage the segment or run FILE
//	CORRUPT        the same for all files
//
// The journal directory has NAME.journal, which is renamed by Open, Close and each checkpoint. NAME is the time of
// that in milliseconds (44 bits), and 20 random bits. A journal that does not match the log stays beside a new one until ReleaseJournal.
//
// Integers are little-endian and checksums are CRC-32C. A block is a payload followed by its
// checksum XOR a hash of the file's random salt and the block's offset, so it verifies nowhere else.
// In the data directory, the upper half of a salt is the store ID. A segment has its predecessor's
// salt, unless Open has started it.
//
// A power loss leaves each 512-byte unit of an overwrite old or new, and anything in the part of a file that the write
// added. A faulty device may instead destroy every 4,096-byte sector that is being written. That counts as damage, but
// loses nothing: no write, in a commit or in Open, touches a sector that has the only copy of a durable record.
//
// # Segments
//
// A segment is a sequence of batches. A batch is the records of one checkpoint, padded with 0xA7 to a
// multiple of 4,096 bytes, so that no batch shares a sector with an earlier one. A record is a
// 32-byte header block followed by the value:
//
//	tag (1) | value length (3) | space (4) | round (8) | fingerprint (8) |
//	value checksum (4) | header checksum (4) | value
//
// The tag is 0xD0, plus 1 in the first record of a batch, plus 2 in the last.
//
// # Journal
//
// The first two sectors each have the header, a block with salt 0 that never changes. Each field is 8 bytes.
//
//	"qcmeshjl" | version | salt | owner length | owner | zeros
//
// The rest of the file is a sequence of units, each of which is a block of its own:
//
//	payload (496) | label (8) | write time in seconds (4) | checksum (4)
//
// The next two sectors are the size record: every label in them is the size of the file. An extension is
// synced, as units with label 0, before that record or a frame uses it. So a shorter file is a truncated one.
//
// A commit is one write of a frame: two copies of a block, each padded with zeros to the payloads of whole sectors.
// The offset in both checksums is that of the first copy, and the labels are the sequence number.
//
//	length | sequence | previous version | version | base version |
//	segment salt | findings | birth time | file size | handle type | handle hash | name | write time | is sealed | records
//
// A log version is the end of the log and a hash that is chained over all frames. The base is the version
// in the manifest when the frame was written. Frames go wherever no frame after the base is, so Open
// searches every sector for the highest sequence number, and follows the previous versions from there.
// The log matches if that reaches the manifest's version no later than the base. Open, Close and
// ReleaseJournal each write a frame without records. A commit with a PutBatch is a checkpoint between two such frames.
//
// A torn write leaves every unit valid. If two sectors have invalid units, and neither they nor a sector between them has
// a valid label up to the highest sequence number, they may be the copies of a later frame, and no log matches.
//
// Version 1 has no units and no size record: its frames start at the third sector, fill whole sectors, and have no
// field after the file size. Open writes a copy in the current format, and renames it over that file.
//
// # Runs
//
// A run is a sequence of sections of 8,192 entries (the last may have fewer) and a footer:
//
//	section       leaf blocks | fence block | filter blocks
//	leaf block    lowest space (4) | lowest round (8) | lowest length (4) | lowest position (8) |
//	              up to 64 of: space | round | length | position | fingerprint (8)
//	fence block   the first key (12) of each leaf block
//	filter block  a 480-bit Bloom filter; one block per 40 entries, selected by the key's hash
//	footer block  for each section, its first key (12) and the widths of its leaves' fields (4) | spans | a row per space
//	span          end (8) | last time of its records' periods (8)
//	row           space (4) | lowest round (8) | highest round (8) | bitmap of the 64 highest rounds (8) |
//	              entries through this space (8) | earliest time (8) | latest time (8) | latest use (8) | period (16) |
//	              outliers: count (8) | highest possible round (8) | Bloom filter (8)
//
// The entries of a leaf are a string of bits, least significant first. Their first four fields are differences from the lowest
// values. The length is twice that of the value, plus 1 if the run omits an earlier record of the key.
//
// A legacy run has no widths and no spans, its rows end after the bitmap, and its leaf blocks have only:
//
//	up to 64 of: space (4) | round (8) | value length (4) | fingerprint (8) | position (8)
//
// ID-HASH.filter has 205 filter blocks for every 8,192 of a group's keys, and then one block with the first key (12)
// of each such section. ID is the store ID. HASH identifies the runs, and is the salt. That of the last block is its complement.
//
// # Manifest
//
// The manifest is one block with salt 0, replaced by rename. After the magic, every field is an
// 8-byte integer, and a list starts with its length. Every version keeps the magic, the version
// field and the checksum where they are.
//
//	"qcmeshkv" | version | store ID | log end | log hash | journal salt |
//	origin | index checkpoint | prune pending | pruned time |
//	list of segments (base | end | salt | list of holes (start | end)) |
//	list of runs (salt | entry count | space count | is legacy | start | end | size of that log when it was written | footer offset | span count) |
//	list of pruned ranges (first space + 2^32 * number of further spaces | round) |
//	optional fork point (end of the segments' files | manifest)
//
// The fork point is the manifest that an Open found without a journal that continues it. It stays until
// ReleaseJournal. If that journal returns earlier, Open removes the log after the fork point.
//
// Version 4 has no pruned time, only legacy runs, and three fields for each. The compactor converts them: it indexes their
// part of the log again, one partition at a time, and then deletes them.
//
// Version 3 also has the salt and the size (0 after Close) of SALT.journal in place of the log version and the journal salt. That
// journal is in the data directory, and has only small commits, once each:
//
//	position (8) | segment salt (8) | length (4) | records | checksum (4)
//
// Version 2 lacks the three fields after the version, has one space per pruned range, and pads batches
// to 512 bytes. Open keeps its segments as they are, and starts a new one.
//
// The subdirectories hold the thread that commits for an event loop, and the types that peer
// messages share. These packages may import only each other and base.
package storage
