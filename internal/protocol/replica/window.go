package replica

import "time"

// copyWindow sizes a copy's requests by the latency of its replies: they grow additively
// and shrink by half. With fixed sizes and intervals, the replies to resent requests fill a
// slow link. The zero value starts with the smallest requests. See journal/decisions/growing-history.md.
type copyWindow struct {
	// extraCount is the number of records per fetch above minFetchCount.
	extraCount int
	latency    time.Duration
}

// observeReply takes the time from a request's first transmission to its reply.
func (w *copyWindow) observeReply(latency time.Duration) {
	w.latency = latency
	if latency > maxCopyLatency {
		w.extraCount /= 2
	} else {
		w.extraCount = min(w.extraCount+minFetchCount, maxFetchCount-minFetchCount)
	}
}

func (w *copyWindow) getFetchCount() int { return minFetchCount + w.extraCount }

func (w *copyWindow) getScanCount() int { return fetchesPerScan * w.getFetchCount() }

func (w *copyWindow) getResendInterval() time.Duration { return minCopyResendInterval + 2*w.latency }
