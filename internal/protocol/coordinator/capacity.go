package coordinator

import (
	"math"
	"time"
)

// capacity estimates how many open requests a node decides in time.
// The latency includes every queue between the owners, so the estimate holds
// whether CPU, disk or network is the bottleneck.
//
// Above the soft limit, responses tell clients to send less. No request is held for
// exceeding it: any identity can raise the latency, and would thereby shrink the others' shares.
type capacity struct {
	softLimit int

	// The measurements since the last adjustment.
	adjustedAt    time.Time
	latencySum    time.Duration
	sampleCount   int
	peakOpenCount int
}

// addSample records the latency of a request that reached a majority. A request that timed
// out is not sampled, because lower limits would not end an outage.
func (c *capacity) addSample(latency time.Duration, openCount int) {
	c.latencySum += latency
	c.sampleCount++
	c.peakOpenCount = max(c.peakOpenCount, openCount)
}

func (c *capacity) adjustLimits(now time.Time, openCount int) {
	if now.Sub(c.adjustedAt) >= adjustmentInterval && (c.sampleCount > 0 || openCount == 0) {
		*c = capacity{
			softLimit:  min(c.scaleLimit(c.softLimit, softTargetLatency), maxSoftLimit),
			adjustedAt: now,
		}
	}
}

// scaleLimit returns limit moved toward the value at which the mean latency is targetLatency.
func (c *capacity) scaleLimit(limit int, targetLatency time.Duration) int {
	factor := float64(maxAdjustment)
	if c.latencySum > 0 {
		// The samples lag behind the limit. The square root damps the oscillation.
		factor = math.Sqrt(float64(targetLatency) * float64(c.sampleCount) / float64(c.latencySum))
	}
	if factor < 1 {
		limit = min(limit, c.peakOpenCount)
	}
	return max(int(float64(limit)*min(max(factor, minAdjustment), maxAdjustment)), minLimit)
}
