package storage

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// limits are the thresholds for background work.
type limits struct {
	// A segment has segmentSize bytes, and up to maxSegmentGrowth times as many in a large store.
	segmentSize Position
	// A run that covers partitionSize bytes of log is a partition. See journal/decisions/partitioned-index.md.
	partitionSize Position
	// The runs that start within one multiple of groupSize bytes of log can share a groupFilter.
	groupSize Position
	// deadPercentJitter is subtracted from maxDeadPercent.
	deadPercentJitter Position
	// The removal of segments starts after up to pruneDelayPerMebibyte for each MiB of them.
	pruneDelayPerMebibyte time.Duration
	// maxOpenFileCount bounds the descriptors of segments, runs and group filters.
	maxOpenFileCount int
	// The journal starts with initialJournalSize. It grows by journalStepSize, up to maxJournalSize, if it has no room
	// or if it wraps around within minJournalWrapInterval. A commit that does not fit even then extends it further.
	// See journal/decisions/journal-is-the-anchor.md.
	initialJournalSize, journalStepSize, maxJournalSize int64
	minJournalWrapInterval                              time.Duration
	// The writer goroutine repeats the commit thread's checks if a commit has taken longer than maxCheckAge.
	maxCheckAge time.Duration
	// A journal that has changed later than maxChangeDelay after the time in its name and in its newest frame counts as overwritten.
	maxChangeDelay time.Duration
	// The file monitor requests a checkpoint if the last one began checkpointInterval ago.
	checkpointInterval time.Duration
	// After maxWriteBackDuration, a checkpoint writes the rest of its batch at once, so that a slow device keeps its throughput.
	maxWriteBackDuration time.Duration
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
	partitionSize:          16 << 30,
	groupSize:              256 << 30,
	pruneDelayPerMebibyte:  50 * time.Millisecond,
	maxOpenFileCount:       1024,
	journalStepSize:        256 << 10,
	maxJournalSize:         32 << 20,
	initialJournalSize:     1 << 20,
	minJournalWrapInterval: 2500 * time.Millisecond,
	maxCheckAge:            20 * time.Millisecond,
	maxChangeDelay:         2 * time.Second,
	checkpointInterval:     10 * time.Second,
	maxWriteBackDuration:   250 * time.Millisecond,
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
// the same records. With equal thresholds they would all checkpoint, rotate and flush at the same moment,
// and no majority would be free of that work.
func drawLimits() *limits {
	drawn := defaultLimits
	drawn.segmentSize -= rand.N(drawn.segmentSize / 4)
	drawn.initialJournalSize -= rand.N(drawn.initialJournalSize/sectorSize/4) * sectorSize
	// A checkpoint is due at half of the journal, whose size follows these two.
	drawn.maxJournalSize -= rand.N(drawn.maxJournalSize/sectorSize/4) * sectorSize
	drawn.minJournalWrapInterval -= rand.N(drawn.minJournalWrapInterval / 2)
	drawn.checkpointInterval -= rand.N(drawn.checkpointInterval / 4)
	drawn.minFlushEntryCount -= rand.N(drawn.minFlushEntryCount / 2)
	drawn.maxFlushEntryCount -= rand.N(drawn.maxFlushEntryCount / 4)
	drawn.maxReplaySize -= rand.N(drawn.maxReplaySize / 4)
	drawn.flushInterval -= rand.N(drawn.flushInterval / 2)
	drawn.scrubInterval -= rand.N(drawn.scrubInterval / 4)
	drawn.partitionSize -= rand.N(drawn.partitionSize / 8)
	drawn.deadPercentJitter = rand.N[Position](maxDeadPercent / 4)
	// A node's clients may take three quarters of the descriptors, and a read that cannot open its file fails the store.
	if limit := (syscall.Rlimit{}); syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		drawn.maxOpenFileCount = int(min(uint64(drawn.maxOpenFileCount), max(limit.Cur/8, 1)))
	}
	return &drawn
}

// A segment is a 64th of the log, so that a prune needs little free space in a small store, and a large one has few files.
const maxSegmentGrowth, minLargeSegmentCount = 8, 64

func (l *limits) getSegmentSize(logSize Position) Position {
	return min(max(logSize/minLargeSegmentCount, l.segmentSize), maxSegmentGrowth*l.segmentSize)
}

// The journal grows for the sake of latency only while its volume has this multiple of maxJournalSize free.
const minFreeBytesPerJournalByte = 4

const (
	// Pruning reclaims a file of which at most maxLivePercent is live, and others while more than maxDeadPercent of
	// the log is dead. A relocated record is written three times: twice to the journal, and to a segment.
	maxLivePercent = 1.5
	maxDeadPercent = 24
	// A prune reads a run if, since it was last read, more than one in remeasureDivisor of its
	// unpruned entries, or of one segment's entries, were pruned.
	remeasureDivisor = 8
	// maxPruneDelay limits the effect of pruneDelayPerMebibyte.
	maxPruneDelay = 30 * time.Minute
	// One manifest write removes at most maxRemovalBatchCount segments.
	maxRemovalBatchCount = 64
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
	// ReadRecords starts prefetchedReadCount reads at once, but leaves those above maxPrefetchedReadSize
	// to the kernel's readahead. See journal/decisions/mark-scans.md.
	prefetchedReadCount, maxPrefetchedReadSize = 32, 32 << 10
	// ScanSelected reads the log instead of a run if it selects more than one in minScanSelectivity of its entries.
	minScanSelectivity = 16
	// recordSizeEstimate sizes a read before the record's length is known.
	recordSizeEstimate = 1 << 10
)

const (
	// GetCached searches at most maxCachedSearchCount runs and group filters, so that no key delays the event loop.
	maxCachedSearchCount = 64
	// Open syncs or reads up to maxOpenWorkerCount files at once.
	maxOpenWorkerCount = 8
	// Each check of the fileMonitor includes monitorBatchCount files.
	monitorBatchCount = 256
	// scrubBytesPerSecond lets the scrubber read the largest segment well within its interval.
	scrubBytesPerSecond = 16 << 20
)
