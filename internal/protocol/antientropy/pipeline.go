package antientropy

import "time"

// pipeline estimates how many requested records are in transit, as opposed to queued. The window
// alone would let megabytes queue at a peer that is faster than this node, and that peer's votes
// would wait behind them. Each pass has its own, because its first fetch meets no queue.
type pipeline struct {
	minLatency   time.Duration
	transitCount int
}

// observeFetch takes the latency of a fetch, and the records of all open fetches.
func (p *pipeline) observeFetch(latency time.Duration, openCount int) {
	latency = max(latency, 1)
	if p.minLatency == 0 || latency < p.minLatency {
		p.minLatency = latency
	}
	// The peer delivers openCount records per latency, and a record is in transit for minLatency.
	p.transitCount = int(time.Duration(openCount) * p.minLatency / latency)
}

// getTargetCount returns the open records that keep the link full, with half as many again for jitter.
func (p *pipeline) getTargetCount() int { return p.transitCount * 3 / 2 }
