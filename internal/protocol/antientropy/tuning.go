package antientropy

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// Limits are the thresholds of a comparison. The simulator lowers them.
type Limits struct {
	// MinComparedDistance is the length of log, in bytes, from which a copy compares before it scans.
	MinComparedDistance storage.Position
	// A differing span is split into PartCount parts, unless it has at most MaxLeafKeyCount keys.
	PartCount       int
	MaxLeafKeyCount uint64
	// MaxSpanCount bounds the memory of a comparison and the size of a scan request.
	MaxSpanCount int
	// MinLeasedKeyCount is the size from which a difference is large.
	MinLeasedKeyCount uint64
}

var defaultLimits = Limits{
	MinComparedDistance: 256 << 20, // several times what a saturated peer writes between two copies
	PartCount:           8,
	MaxLeafKeyCount:     32,
	MaxSpanCount:        maxSpanCount,
	MinLeasedKeyCount:   256 << 10,
}

// Comparisons (comparison.go).
const (
	maxSpanCount = 16 << 10
	// A span is not split if the peer has at least mostlyMissingRatio times as many of its keys.
	mostlyMissingRatio = 16
	// summarizeStepCount is the number of spans that are summarized without a pause.
	summarizeStepCount = 64
)

// The lease (lease.go).
const (
	// leaseInterval is long enough for a window to open, and for a comparison to cost little.
	leaseInterval = 2 * time.Second
	// The lease moves to a peer that is expected to be minLeaseSpeedup times as fast. A peer with
	// no measurement from the last rateLifetime is expected to reach assumedBytesPerSecond.
	minLeaseSpeedup       = 2
	rateLifetime          = 5 * time.Minute
	assumedBytesPerSecond = 128 << 20
)

// Scans (scan.go, server.go).
const (
	// A scan or a split has summariesPerRecord summaries per record of the window, so that it stays
	// ahead of the fetches, and at most maxSummaryCount, which take about 1 MB.
	summariesPerRecord = 8
	maxSummaryCount    = 32 << 10
	// scanStepCount is the number of records that a scan of all keys reads without a pause.
	scanStepCount = 256
	// maxSparseStepCount bounds the steps of one request that use up the store's budget of work.
	maxSparseStepCount = 4
	// prefetchDistance is how many summaries ahead a lookup prefetches the store's index.
	prefetchDistance = 8
)

// Fetches (fetch.go, window.go).
const (
	// maxCompleteFetchCount suits the event loop of a complete node, which handles no request
	// while it joins a fetch. fetchBytes is the size of a fetch in a recovery.
	maxCompleteFetchCount = 64
	fetchBytes            = 256 << 10
	// Between maxDoublingLatency and maxLatency, a window grows by at most this per round trip.
	windowIncrement = 128
	// The bounds of a window. The smallest, with its summaries, is about 12 kB. Without the lease,
	// a copy uses at most maxSharedWindowCount.
	minWindowCount       = 16
	maxSharedWindowCount = 2 << 10
	maxWindowCount       = 16 << 10
	maxOpenFetches       = 64
	// maxPendingBytes bounds the records that are requested or unsynced. It is below the size of
	// a link's send queue, and below the backlog at which a node stops voting.
	maxPendingBytes = 14 << 20
	// No fetch of a recovery starts above maxUnsyncedBytes, so that a slow disk stays below that backlog.
	maxUnsyncedBytes = 8 << 20
	// maxQueuedBytes bounds the requested records beyond those in transit. It fits in socket buffers.
	maxQueuedBytes = 4 * fetchBytes
	// recordOverhead is about what the log adds to a value.
	recordOverhead = 32
	// postponedRunsPerFetch sets how many summaries are postponed together when another fetch
	// has the first of them: the size of a fetch, divided by this.
	postponedRunsPerFetch = 8
)

// Timeouts.
const (
	// minResendInterval is added to twice the last latency, so that a slow reply causes no resend.
	// Each resend of a request doubles its interval.
	minResendInterval = 250 * time.Millisecond
	// A window shrinks above maxLatency, long before its requests time out.
	maxLatency         = 500 * time.Millisecond
	maxDoublingLatency = maxLatency / 4
	// After maxQueryDuration, a server sends the part of a split or a scan that it has.
	maxQueryDuration = maxLatency / 2
	// maxCopyDuration is the duration of a copy from which an owner declines no request. It
	// bounds how long an overloaded group keeps records at only a majority of its owners.
	maxCopyDuration = 2 * time.Second
	// requestTimeout abandons a peer that has stopped or restarted.
	requestTimeout = 3 * time.Second
)
