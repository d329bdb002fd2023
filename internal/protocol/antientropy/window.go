package antientropy

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// window is the congestion window of the copies from one peer, in records. Per round trip it doubles
// while replies are fast, then grows additively, and halves once they are slow. With fixed sizes and
// intervals, the replies to resent requests fill a slow link. The zero value is the smallest window.
type window struct {
	// extraCount is the size above minWindowCount.
	extraCount int
	// latency is the time from the first transmission of the last answered request to its reply.
	latency time.Duration
	// recordSize is the mean of the last fetch, in bytes.
	recordSize int
}

// observeRecords takes the reply to a fetch. openCount is the records of all open fetches.
func (w *window) observeRecords(latency time.Duration, records []wire.StoredRecord, openCount int) {
	size := 0
	for _, stored := range records {
		size += len(stored.Value)
	}
	if len(records) > 0 {
		w.recordSize = size / len(records)
	}
	w.observeReply(latency, len(records), openCount)
}

// observeSummaries takes the reply to a scan or a split.
func (w *window) observeSummaries(latency time.Duration, summaryCount int) {
	w.observeReply(latency, summaryCount/summariesPerRecord, summaryCount/summariesPerRecord)
}

func (w *window) observeReply(latency time.Duration, repliedCount, openCount int) {
	count := w.getRecordCount()
	switch {
	case latency > maxLatency:
		count -= repliedCount / 2
	case 2*openCount < count:
		// A mostly unused window says nothing about a larger one.
	case latency > maxDoublingLatency:
		count += max(min(windowIncrement, count/2)*repliedCount/count, 1)
	default:
		count += repliedCount
	}
	w.latency = latency
	w.extraCount = min(max(count, minWindowCount), maxWindowCount) - minWindowCount
}

func (w *window) getRecordCount() int { return minWindowCount + w.extraCount }

func (w *window) getSummaryCount() int {
	return min(summariesPerRecord*w.getRecordCount(), maxSummaryCount)
}

func (w *window) countRecordsIn(byteCount int) int {
	return byteCount / (w.recordSize + recordOverhead)
}

func (w *window) getResendInterval() time.Duration { return minResendInterval + 2*w.latency }
