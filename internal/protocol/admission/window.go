package admission

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// Window limits the requests of one identity, so that the excess waits where it costs the mesh nothing, and
// each request that is sent gets the votes of all its owners. It keeps their queue time near targetQueueTime.
//
// Among thousands of identities even one open request each is too many. So a congested window of maxBatchCount
// also paces its requests, by a token bucket. A backlog waits for several tokens, because a packet costs
// an owner almost as much as a vote.
type Window struct {
	size float64
	// gap is the time for one token, or 0 without pacing. The bucket was empty at emptyAt.
	gap     time.Duration
	emptyAt time.Time
}

// NewWindow returns a window of size requests.
func NewWindow(size int) Window { return Window{size: float64(size)} }

// GetSize returns the number of requests that may be open.
func (w *Window) GetSize() int { return int(w.size) }

// IsPaced reports whether requests need tokens.
func (w *Window) IsPaced() bool { return w.gap > 0 }

// GetSendTime returns when the first of waitingCount requests may be sent.
func (w *Window) GetSendTime(waitingCount int) time.Time {
	if w.gap == 0 {
		return time.Time{}
	}
	return w.emptyAt.Add(time.Duration(min(max(waitingCount, 1), w.getBatchCount())) * w.gap)
}

func (w *Window) getBatchCount() int { return int(min(max(maxBatchDelay/w.gap, 1), maxBatchCount)) }

// RecordSend takes the token for a request.
func (w *Window) RecordSend(now time.Time) {
	if w.gap > 0 {
		w.emptyAt = now.Add(w.gap - min(now.Sub(w.emptyAt), maxBatchCount*w.gap))
	}
}

// StopGrowth applies the load of declines, which arrive long before the votes of a backlog.
func (w *Window) StopGrowth(load clientwire.Load, openCount int) {
	if load.QueueTime > maxOptionalQueueTime && w.gap == 0 {
		w.size = min(w.size, float64(openCount))
	}
}

// Answer describes the end of a request to a Window.
type Answer struct {
	Load clientwire.Load
	// OpenCount includes this request. WaitingCount is the number that wait for the window.
	OpenCount, WaitingCount int
	// Jitter is uniform from -1 to 1. Without it, the clients of one burst would send in phase.
	Jitter float64
}

// Adjust applies an answer.
func (w *Window) Adjust(now time.Time, answer Answer) {
	load, openCount := answer.Load, float64(answer.OpenCount)
	excess := load.QueueTime - targetQueueTime
	if !load.IsHeavy && excess <= 0 {
		w.gap = 0
	}
	switch {
	case w.gap > 0:
		w.emptyAt = w.emptyAt.Add(scale(w.gap, maxJitter*answer.Jitter))
		w.adjustGap(excess)
	case excess > 0 && openCount <= maxBatchCount:
		// If all identities are like this one, they have each added openCount requests to the queue time.
		w.size, w.gap, w.emptyAt = maxBatchCount, min(scale(load.QueueTime, firstGapFactor/openCount), load.FairGap), now
		if !load.IsHeavy {
			w.emptyAt = now.Add(-w.gap * time.Duration(max(maxBatchCount+1-answer.OpenCount-answer.WaitingCount, 0)))
		}
	case excess > 0:
		w.size = max(min(w.size, openCount+1)-min(float64(excess)/float64(load.QueueTime), maxWindowDecrease), 1)
	case !load.IsHeavy && w.size < InitialWindow:
		w.size++
	case w.size < InitialWindow || openCount > w.size/2:
		w.size = min(w.size+windowIncrease, maxWindow)
	}
	w.gap = min(w.gap, load.FairGap) // No identity falls far below an equal share, and pacing ends with the congestion.
}

// adjustGap moves part of the excess queue time into the delay of a batch. A gap shrinks in
// proportion to time, not to answers, or the identities with short gaps would take all that is free.
func (w *Window) adjustGap(excess time.Duration) {
	if count := float64(w.getBatchCount()); excess > 0 {
		w.gap += scale(excess, gapGain/count/count)
	} else if w.gap += scale(w.gap, min(w.gap.Seconds(), 1)*gapDecreasePerSecond*float64(excess)/float64(targetQueueTime)); w.gap < minGap {
		w.gap = 0
	}
}

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
