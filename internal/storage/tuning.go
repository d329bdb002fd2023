package storage

import (
	"math/rand/v2"
	"time"
)

// limits are the thresholds for background work.
type limits struct {
	segmentSize Position
	// The journal starts with initialJournalSize. It grows by journalStepSize, up to maxJournalSize, if it has no room
	// or if it wraps around within minJournalWrapInterval. A commit that does not fit even then extends it further.
	// See journal/decisions/journal-is-the-anchor.md.
	initialJournalSize, journalStepSize, maxJournalSize int64
	minJournalWrapInterval                              time.Duration
	// The file monitor requests a checkpoint if the last one began checkpointInterval ago.
	checkpointInterval time.Duration
	// The index is flushed at maxFlushEntryCount entries or maxReplaySize bytes of log, and from
	// minFlushEntryCount entries if the last flush was at least flushInterval ago.
	minFlushEntryCount, maxFlushEntryCount uint64
	maxReplaySize                          Position
	flushInterval                          time.Duration
	// How long flushed entries and durable values stay in memory.
	entryRetention, valueRetention time.Duration
	// Open verifies all of a store with at most this much log.
	maxVerifiedSize Position
	// A running store verifies one file per scrubInterval. Zero disables that.
	scrubInterval time.Duration
	// A running store checks once per monitorInterval that its files are still in the directory. Zero disables that.
	monitorInterval time.Duration
	// A read that fails with a media error is repeated after each of readRetryDelays.
	readRetryDelays []time.Duration
}

var defaultLimits = limits{
	segmentSize:            64 << 20,
	journalStepSize:        256 << 10,
	maxJournalSize:         32 << 20,
	initialJournalSize:     1 << 20,
	minJournalWrapInterval: 2 * time.Second,
	checkpointInterval:     10 * time.Second,
	minFlushEntryCount:     16 << 10,
	maxFlushEntryCount:     128 << 10,
	maxReplaySize:          64 << 20,
	flushInterval:          2 * time.Second,
	valueRetention:         3 * time.Second,
	entryRetention:         3 * time.Second,
	maxVerifiedSize:        256 << 20,
	scrubInterval:          time.Minute,
	monitorInterval:        2 * time.Second,
	readRetryDelays:        []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second},
}

// drawLimits returns defaultLimits with randomly lowered thresholds. The owners of a group have
// the same records. With equal thresholds they would all rotate and flush at the same moment,
// and no majority would be free of that work.
func drawLimits() *limits {
	drawn := defaultLimits
	drawn.segmentSize -= rand.N(drawn.segmentSize / 4)
	drawn.initialJournalSize -= rand.N(drawn.initialJournalSize/sectorSize/4) * sectorSize
	drawn.checkpointInterval -= rand.N(drawn.checkpointInterval / 4)
	drawn.minFlushEntryCount -= rand.N(drawn.minFlushEntryCount / 4)
	drawn.maxFlushEntryCount -= rand.N(drawn.maxFlushEntryCount / 4)
	drawn.maxReplaySize -= rand.N(drawn.maxReplaySize / 4)
	drawn.flushInterval -= rand.N(drawn.flushInterval / 4)
	drawn.scrubInterval -= rand.N(drawn.scrubInterval / 4)
	return &drawn
}

// The journal grows for the sake of latency only while its volume has this multiple of maxJournalSize free.
const minFreeBytesPerJournalByte = 4

const (
	// Pruning rewrites a segment if less than maxLivePercent of it is live.
	maxLivePercent = 80
	// relocationBatchSize bounds the bytes that relocation adds to one commit.
	relocationBatchSize = 256 << 10
)

const (
	// pageSize is the unit in which the log buffer grows and is evicted.
	pageSize = 256 << 10
	// Beyond maxRetainedPageCount, written pages are reused before their retention time ends.
	maxRetainedPageCount = 64
)

const (
	// ReadRecords reads through gaps of up to maxCoalescedGap bytes between two positions.
	maxCoalescedGap = 8 << 10
	// recordSizeEstimate sizes a read before the record's length is known.
	recordSizeEstimate = 1 << 10
)
