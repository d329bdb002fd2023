package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// submissionQueue passes the certificates of one connection to the Go client, each after the previous
// one has left the client's backlog. A burst thus waits behind its own requests only, and the
// connections share a busy group in round robin.
type submissionQueue struct {
	head          *semaphore.Weighted
	lastVerdictAt atomic.Pointer[time.Time]
}

func newSubmissionQueue() *submissionQueue { return &submissionQueue{head: semaphore.NewWeighted(1)} }

// acquireHead waits for the earlier certificates, and returns the time from which the timeout of
// one that arrived at arrival runs. The wait counts only since the connection's last verdict,
// so that a burst gets verdicts however long it is, and an outage gives holds in the usual time.
func (q *submissionQueue) acquireHead(ctx context.Context, arrival time.Time) (timeoutStart time.Time, err error) {
	err = q.head.Acquire(ctx, 1)
	if lastVerdictAt := q.lastVerdictAt.Load(); lastVerdictAt != nil && lastVerdictAt.After(arrival) {
		return *lastVerdictAt, err
	}
	return arrival, err
}

func (q *submissionQueue) releaseHead() { q.head.Release(1) }

func (q *submissionQueue) recordVerdict() { q.lastVerdictAt.Store(new(time.Now())) }
