package routing

import (
	"slices"
	"time"
)

const (
	minHedgeDelay     = 2 * time.Millisecond
	initialHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay     = time.Second
	// The delay is the silence that one in tailDivisor of the recent ones exceeded.
	tailDivisor                    = 36
	minSampleCount, maxSampleCount = 8, 128
	// The part of it above queueingThreshold counts twice, because such silences
	// usually mean that the mesh has no capacity for hedges.
	queueingThreshold = 40 * time.Millisecond
	// Hedges must not multiply the load on a mesh that is slowing down. Each
	// silence that is hedged and ends in an answer adds hedgeCost to a penalty, and each
	// sample subtracts 1. Every hedgeCost above freeHedgePenalty doubles the delay.
	hedgeCost        = 21
	freeHedgePenalty = 5 * hedgeCost
	maxHedgePenalty  = freeHedgePenalty + 5*hedgeCost
	// latencyLifetime is how long a connection's last latency predicts its next.
	latencyLifetime = time.Second
)

// hedgeTimer derives the hedge delay from a quantile of the silences that ended in
// an answer. Unlike a mean and a deviation, a quantile ignores a few outliers.
type hedgeTimer struct {
	// samples is a ring buffer, and sorted has the same values in ascending order.
	samples [maxSampleCount]time.Duration
	next    int
	sorted  []time.Duration
	penalty int
}

func (h *hedgeTimer) addSample(silence time.Duration) {
	if len(h.sorted) == maxSampleCount {
		oldest, _ := slices.BinarySearch(h.sorted, h.samples[h.next])
		h.sorted = slices.Delete(h.sorted, oldest, oldest+1)
	}
	index, _ := slices.BinarySearch(h.sorted, silence)
	h.sorted = slices.Insert(h.sorted, index, silence)
	h.samples[h.next], h.next = silence, (h.next+1)%maxSampleCount
	h.penalty = max(h.penalty-1, 0)
}

func (h *hedgeTimer) recordNeedlessHedge() { h.penalty = min(h.penalty+hedgeCost, maxHedgePenalty) }

func (h *hedgeTimer) getDelay() time.Duration {
	count := len(h.sorted)
	if count < minSampleCount {
		return initialHedgeDelay
	}
	doublingCount := max(h.penalty-freeHedgePenalty+hedgeCost-1, 0) / hedgeCost
	delay := max(h.sorted[count-1-count/tailDivisor], minHedgeDelay)
	return min((delay+max(delay-queueingThreshold, 0))<<doublingCount, maxHedgeDelay)
}

// getHedgeDelay returns the time without a response after which a connection
// with open requests is silent.
func (c *connection) getHedgeDelay(now time.Time) time.Duration {
	delay := c.router.hedgeTimer.getDelay()
	if now.Sub(c.acceptedAt) < latencyLifetime {
		// A busy group is slower than the others.
		delay = min(max(delay, c.lastLatency*3/2), maxHedgeDelay)
	}
	if c.site.isDown(now) {
		return delay / 8
	}
	return delay
}
