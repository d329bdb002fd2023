package replica

import "time"

const (
	minFetchCount = 64
	maxFetchCount = 1024
	// A scan has the summaries for fetchesPerScan fetches, and about the bytes of one.
	fetchesPerScan = 16
	maxScanCount   = fetchesPerScan * maxFetchCount

	minCopyResendInterval = 250 * time.Millisecond
	// Requests shrink above maxCopyLatency, long before they reach copyTimeout.
	maxCopyLatency = 500 * time.Millisecond
	copyTimeout    = 3 * time.Second
)

// pacer fits a copy's requests to its link and to the peer's disk. With fixed
// sizes and intervals, the replies to resent requests fill a slow link. The zero
// value starts with the smallest requests. See journal/growing-history.md.
type pacer struct {
	// extraCount is the number of records per fetch above minFetchCount.
	extraCount int
	latency    time.Duration
}

// observeReply takes the time from a request's first transmission to its reply.
func (p *pacer) observeReply(latency time.Duration) {
	p.latency = latency
	if latency > maxCopyLatency {
		p.extraCount /= 2
	} else {
		p.extraCount = min(p.extraCount+minFetchCount, maxFetchCount-minFetchCount)
	}
}

func (p *pacer) getFetchCount() int { return minFetchCount + p.extraCount }

func (p *pacer) getScanCount() int { return fetchesPerScan * p.getFetchCount() }

func (p *pacer) getResendInterval() time.Duration { return minCopyResendInterval + 2*p.latency }
