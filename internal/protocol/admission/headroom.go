package admission

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxRateFactor is about the ratio of the estimates to the cost of an ordinary request. A
	// higher one would gain nothing, and would admit more of a flood before the next sample.
	maxRateFactor  = 4
	rateFactorStep = 0.25
	// sampleInterval bounds how long a flood keeps a raised rate.
	sampleInterval = 10 * time.Millisecond
)

// headroom lends idle CPU time to the identities. The estimates describe the most expensive
// requests, so they alone would throttle an ordinary client while the verifier is mostly idle.
// The factor on every identity's rate grows additively while the whole process uses less than
// one identity's share, and halves while it uses more. See journal/saturation.md.
type headroom struct {
	mutex      sync.Mutex
	rateFactor rate.Limit
	// cpuTime is the process's CPU time at sampledAt.
	sampledAt time.Time
	cpuTime   time.Duration
}

// updateCPURate samples the process's CPU time if that is due, and returns an identity's rate.
func (p *Policy) updateCPURate(now time.Time) rate.Limit {
	if p.getCPUTime == nil {
		return p.cpuRate
	}
	h := &p.headroom
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if elapsed := now.Sub(h.sampledAt); elapsed >= sampleInterval {
		cpuTime := p.getCPUTime()
		if float64(cpuTime-h.cpuTime) < float64(p.cpuRate)*elapsed.Seconds() {
			h.rateFactor += rateFactorStep
		} else {
			h.rateFactor /= 2
		}
		h.rateFactor, h.sampledAt, h.cpuTime = min(max(h.rateFactor, 1), maxRateFactor), now, cpuTime
	}
	return h.rateFactor * p.cpuRate
}
