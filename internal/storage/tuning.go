package storage

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// limits are the thresholds for background work.
type limits struct {
	segmentSize Position
	// A commit with less than maxJournalCommitSize bytes goes to the journal while that has room.
	// See journal/commit-journal.md.
	maxJournalCommitSize Position
	// The journal starts with one journalStepSize, and grows by such steps with the log.
	journalStepSize, maxJournalSize int64
	// The index is flushed at maxFlushEntryCount entries or maxReplaySize bytes of log, and from
	// minFlushEntryCount entries if the last flush was at least flushInterval ago.
	minFlushEntryCount, maxFlushEntryCount uint64
	maxReplaySize                          Position
	flushInterval                          time.Duration
	// A run that covers partitionSize bytes of log is a partition. See journal/partitioned-index.md.
	partitionSize Position
	// groupSize partitions, at most 32, form a runGroup. At least as many of the newest are in none.
	groupSize int
	// deadPercentJitter is subtracted from maxDeadPercent.
	deadPercentJitter Position
	// The removal of segments starts after up to pruneDelayPerMebibyte for each MiB of them.
	pruneDelayPerMebibyte time.Duration
	// How long flushed entries and durable values stay in memory.
	entryRetention, valueRetention time.Duration
	// Open verifies all of a store with at most this much log.
	maxVerifiedSize Position
	// maxOpenFileCount bounds the descriptors of segments and runs. Zero is no bound.
	maxOpenFileCount int
	// A running store verifies at least one file per scrubInterval. Zero disables that.
	scrubInterval time.Duration
	// A running store checks once per monitorInterval that its files are still in the directory. Zero disables that.
	monitorInterval time.Duration
	// A read that fails with a media error is repeated after each of readRetryDelays.
	readRetryDelays []time.Duration
}

var defaultLimits = limits{
	segmentSize:           64 << 20,
	journalStepSize:       256 << 10,
	maxJournalSize:        1 << 20,
	maxJournalCommitSize:  maxDirectSize - frameHeaderSize - checksumSize,
	minFlushEntryCount:    16 << 10,
	maxFlushEntryCount:    128 << 10,
	maxReplaySize:         64 << 20,
	flushInterval:         2 * time.Second,
	partitionSize:         2 << 30,
	groupSize:             16,
	pruneDelayPerMebibyte: 50 * time.Millisecond,
	valueRetention:        3 * time.Second,
	entryRetention:        3 * time.Second,
	maxVerifiedSize:       256 << 20,
	maxOpenFileCount:      2048, // A lookup of a random round may read each of the 1,000 runs of 90 days.
	scrubInterval:         time.Minute,
	monitorInterval:       2 * time.Second,
	readRetryDelays:       []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second},
}

// drawLimits returns defaultLimits with randomly lowered thresholds. The owners of a group have
// the same records. With equal thresholds they would all rotate and flush at the same moment,
// and no majority would be free of that work.
func drawLimits() *limits {
	drawn := defaultLimits
	drawn.segmentSize -= rand.N(drawn.segmentSize / 4)
	drawn.journalStepSize -= rand.N(drawn.journalStepSize/sectorSize/4) * sectorSize
	drawn.minFlushEntryCount -= rand.N(drawn.minFlushEntryCount / 4)
	drawn.maxFlushEntryCount -= rand.N(drawn.maxFlushEntryCount / 4)
	drawn.maxReplaySize -= rand.N(drawn.maxReplaySize / 4)
	drawn.flushInterval -= rand.N(drawn.flushInterval / 4)
	drawn.scrubInterval -= rand.N(drawn.scrubInterval / 4)
	drawn.deadPercentJitter = rand.N[Position](maxDeadPercent / 4)
	// A node's clients may take three quarters of the descriptors, and a read that cannot open its file fails the store.
	if limit := (syscall.Rlimit{}); syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		drawn.maxOpenFileCount = int(min(uint64(drawn.maxOpenFileCount), max(limit.Cur/8, 1)))
	}
	return &drawn
}

const (
	// Pruning reclaims a file of which at most maxLivePercent is live, and others while more than
	// maxDeadPercent of the log or of the index is dead.
	maxLivePercent = 3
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
	// The scrubber verifies every file once per scrubPeriod. The rest of a week is slack for downtime.
	scrubPeriod = 5 * 24 * time.Hour
	// Each check of the fileMonitor includes monitorBatchCount files that are no longer written.
	monitorBatchCount = 64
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
	// to the kernel's readahead. See journal/mark-scans.md.
	prefetchedReadCount, maxPrefetchedReadSize = 32, 32 << 10
	// recordSizeEstimate sizes a read before the record's length is known.
	recordSizeEstimate = 1 << 10
)

const (
	// scanBudget is the number of records after which a scan returns, unless its limit is higher.
	scanBudget = 16 << 10
	// A scan of the log reads at least minScanReadCount records at once.
	minScanReadCount = 16
	// Store.Scan has at most scanPrefetchSize bytes in flight beyond its read. Commits would
	// queue behind the kernel's readahead, which can be megabytes. See journal/range-comparison.md.
	scanPrefetchSize = 1 << 20
	// A scan uses a run if it selects at most one in minScanSelectivity of its entries.
	minScanSelectivity = 4
	// Reading a record from the log costs about as much as entriesPerRecordCost entries from a run.
	entriesPerRecordCost = 8
	// From minLookupsPerLeaf ascending lookups per leaf block, reading every leaf is cheaper than the filter.
	minLookupsPerLeaf = 2
	// A snapshot with maxSnapshotRunCount runs in memory is replaced instead of extended.
	maxSnapshotRunCount = 32
	// Open computes up to maxUnsavedGroupCount groups that the group file lacks.
	maxUnsavedGroupCount = 2
)
