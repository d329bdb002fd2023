package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// targetLatency is the mean time to a decision that the limit maintains. It is long enough
	// for full batches. Requests finish under one limit before the next is chosen.
	targetLatency, adjustmentInterval = 200 * time.Millisecond, 200 * time.Millisecond
	// minLimit is one full batch. maxLimit slows clients before they are held.
	minLimit, maxLimit = 64, MaxCertificates * 15 / 16
	// These bound the factor of one adjustment, so that a single stall cannot take the limit to minLimit.
	minAdjustment, maxAdjustment = 0.5, 4
)

// adaptiveLimit estimates how many undecided certificates a verifier decides in time, whether CPU, disk or
// network is the bottleneck. Above it, clients are told to send less. No request is held for
// exceeding it: any identity can raise the latency, and would thereby shrink the share of the others.
type adaptiveLimit struct {
	value atomic.Int64

	// The measurements since the last adjustment.
	adjustedAt                 time.Time
	latencySum                 time.Duration
	sampleCount, peakOpenCount int64
}

// RecordLatency adds a request that was decided. One that timed out does not count,
// because a lower limit would not end an outage.
func (p *Policy) RecordLatency(latency time.Duration) {
	l := &p.limit
	l.latencySum += latency
	l.sampleCount++
	l.peakOpenCount = max(l.peakOpenCount, p.pools[Certificates].used.Load())
}

// AdjustLimit moves the limit toward the value at which the mean latency is targetLatency.
func (p *Policy) AdjustLimit(now time.Time) {
	l := &p.limit
	if now.Sub(l.adjustedAt) < adjustmentInterval || l.sampleCount == 0 && p.pools[Certificates].used.Load() > 0 {
		return
	}
	limit, factor := l.value.Load(), float64(maxAdjustment)
	if l.latencySum > 0 {
		// The samples lag behind the limit. The square root damps the oscillation.
		factor = math.Sqrt(float64(targetLatency) * float64(l.sampleCount) / float64(l.latencySum))
	}
	if factor < 1 {
		limit = min(limit, l.peakOpenCount)
	}
	l.value.Store(min(max(int64(float64(limit)*min(max(factor, minAdjustment), maxAdjustment)), minLimit), maxLimit))
	l.adjustedAt, l.latencySum, l.sampleCount, l.peakOpenCount = now, 0, 0, 0
}

// GetCongestionLimit returns the number of undecided certificates that GetWindow divides.
func (p *Policy) GetCongestionLimit() int { return int(p.limit.value.Load()) }

// GetWindow returns how many certificates the identity should keep undecided. A Go client learns it
// from the congestion signal, and the HTTP API applies it for other clients. The limit can fall below
// what other identities already hold, so the window is at least an equal part of it.
func (a *Account) GetWindow() int {
	p, limit := &a.policy.pools[Certificates], a.policy.limit.value.Load()
	return int(max(getShare(limit, p.used.Load()-a.held[Certificates].Load()), limit/(p.holderCount.Load()+1)))
}

// IsOverWindow reports whether the identity's answers must carry the congestion signal.
func (a *Account) IsOverWindow() bool { return a.GetHeld(Certificates) > a.GetWindow() }
