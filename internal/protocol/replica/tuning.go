package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// Reads of old records (loader.go).
const (
	// maxQueuedLoads bounds the memory of requests that wait for the disk. Another is dropped.
	maxQueuedLoads = 8192
	// maxLoadBatchSize lets several reads share a goroutine and a wake-up of the event loop.
	maxLoadBatchSize = 16
	// maxLoadWorkers bounds the threads that block in those reads.
	maxLoadWorkers = 16
)

// Early votes (earlyvotes.go).
const (
	// minRoundPageLength and maxRoundPageLength bound the epochs of a RoundScan. The first page is resent until it arrives.
	minRoundPageLength = 256
	maxRoundPageLength = 1024
	// maxKeyCopyCount and maxKeyWaiterCount bound the memory of requests that wait for peers. Another is dropped.
	maxKeyCopyCount   = 4096
	maxKeyWaiterCount = 16
	// maxCopiedKeyCount keys outlast any request that has waited for one of them.
	maxCopiedKeyCount = 1 << 15
	// keyCopyTimeout lets a request learn before its own timeout that this owner cannot vote.
	keyCopyTimeout = time.Second
	// maxEarlyUnsyncedBytes pauses the copies of logs, because each vote waits for all earlier writes.
	maxEarlyUnsyncedBytes = 4 << 20
)

// Cursors (cursors.go).
const (
	// maxBootCount bounds the stored history of starts. A peer whose cursor names an older
	// start compares the whole log again.
	maxBootCount = 32
	// cursorSaveInterval bounds what a restart compares again.
	cursorSaveInterval = 250 * time.Millisecond
)

// Copies of records (copier.go). journal/decisions/growing-history.md has the measurements.
const (
	// antiEntropyDelay lets the requests in flight arrive before records are compared.
	antiEntropyDelay = 100 * time.Millisecond
	// maxOpenFetches lets a peer read one fetch while the previous one crosses the network.
	maxOpenFetches = 2
	// minFetchCount and maxFetchCount bound the records of a fetch. The minimum suits a slow
	// link, and the event loop of an active node, which handles no request while it joins them.
	minFetchCount = 64
	maxFetchCount = 1024
	// fetchesPerScan makes a scan's reply, which has only summaries, about as large as a fetch's.
	fetchesPerScan = 16
	maxScanCount   = fetchesPerScan * maxFetchCount
	// scanStepCount is the number of records that a scan reads without a pause.
	scanStepCount = 256
	// batchGapStepCount replaces it after a skipped batch, because few records precede the next one.
	batchGapStepCount = 32
	// prefetchDistance is how many summaries ahead a comparison prefetches the store's index.
	prefetchDistance = 8
	// postponedRunsPerFetch sets how many summaries are postponed together when another copy
	// is fetching the first of them: the size of a fetch, divided by this.
	postponedRunsPerFetch = 16
	// minCopyResendInterval is added to twice the last latency, so that a slow reply causes no resend.
	minCopyResendInterval = 250 * time.Millisecond
	// maxCopyLatency is the latency above which requests shrink, long before they time out.
	maxCopyLatency = 500 * time.Millisecond
	// maxCopyDuration is the duration of a copy from which an owner declines no request. It
	// bounds how long an overloaded group keeps records at only a majority of its owners.
	maxCopyDuration = 2 * time.Second
	// copyTimeout abandons a peer that has stopped or restarted.
	copyTimeout = 3 * time.Second
)

// Statements without a record (statementsync.go, statementcompare.go).
const (
	// An owner pulls at most maxStatementPullLength statements per statementSyncInterval from each peer, however many
	// requests for sealed keys arrive. At that rate a full list takes about half a minute.
	statementSyncInterval  = 200 * time.Millisecond
	maxStatementPullLength = 1024
	// maxComparisonCount bounds the entries that one event compares with their records.
	maxComparisonCount = 256
)

// RefillLimits are the sizes of a refill, in bytes. journal/decisions/refill.md has the measurements.
type RefillLimits struct {
	// MinLogSize is the shortest log to import. The ordinary copies of a shorter one take a fraction of a second.
	MinLogSize storage.Position
	// MaxRangeSize bounds a RangeRead.
	MaxRangeSize storage.Position
	// MaxBatchSize spreads the syncs of a commit over many records. A refill holds about five batches in memory.
	MaxBatchSize storage.Position
}

// DefaultRefillLimits are those of a real node.
var DefaultRefillLimits = RefillLimits{MinLogSize: 8 << 20, MaxRangeSize: maxRangeSize, MaxBatchSize: 16 << 20}

// Refills (refill.go).
const (
	// maxOpenRangeReads of maxRangeSize sustain 600 MB/s over a round trip of 10 ms, and fit a link's send queue.
	maxOpenRangeReads = 64
	maxRangeSize      = 128 << 10
	// A smaller window has minOpenRangeReads. It shrinks while a reply takes longer than maxRangeLatency.
	minOpenRangeReads = 4
	maxRangeLatency   = 250 * time.Millisecond
	// maxUnsyncedBatchCount lets the loop prepare a batch while the disk writes the previous one.
	maxUnsyncedBatchCount = 2
	// A batch shrinks, by up to batchSizeRatio, while its write takes longer than maxBatchLatency.
	batchSizeRatio  = 8
	maxBatchLatency = 200 * time.Millisecond
	// maxOpenJoinCount leaves most of the loader's queue to requests.
	maxOpenJoinCount = 1024
	// The filter of own keys has a word for every exportBytesPerOwnKeyWord, in which time a group decides less than one request.
	exportBytesPerOwnKeyWord               = 64 << 10
	minOwnKeyWordCount, maxOwnKeyWordCount = 256, 2 << 20
	// A refill waits a second longer for its source for every sourceTimeoutBytesPerSecond of the export, up to maxSourceTimeout.
	sourceTimeoutBytesPerSecond = 100 << 20
	maxSourceTimeout            = 30 * time.Minute
	// maxExportCount bounds an exportSet. A peer compares the whole log of a disk that was refilled from an earlier export.
	maxExportCount = 8
)
