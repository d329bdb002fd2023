package admission

import (
	"cmp"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// Pacer replaces a client's Window while so many identities share a congested group that each gets only a few open calls.
// A light client then sends its calls at once, and a heavy one only with a clientwire.Credit. The zero value is inactive.
type Pacer struct {
	// fairGap is that of the last answer, or 0 while the pacer is inactive.
	fairGap time.Duration
	// isQueued means that the last answer has waited: as a light identity, or for far too long.
	isQueued bool
	// excessCount is the level of a leaky bucket at countedAt. Each call adds 1, and each fairGap removes 1.
	excessCount float64
	countedAt   time.Time
}

// IsActive reports whether the pacer applies.
func (p *Pacer) IsActive() bool { return p.fairGap > 0 }

// RecordCall counts a call when it arrives, whenever it is sent.
func (p *Pacer) RecordCall(now time.Time) {
	p.excessCount, p.countedAt = min(p.getExcessCount(now)+1, maxCallExcess), now
}

func (p *Pacer) getExcessCount(now time.Time) float64 {
	return max(p.excessCount-float64(now.Sub(p.countedAt))/float64(p.getGap()), 0)
}

// IsLight reports whether the client's calls arrive at less than its share.
func (p *Pacer) IsLight(now time.Time) bool { return !now.Before(p.GetLightTime()) }

// GetLightTime returns the time from which IsLight is true without further calls.
func (p *Pacer) GetLightTime() time.Time {
	return p.countedAt.Add(scale(p.getGap(), p.excessCount-maxLightCallExcess))
}

func (p *Pacer) getGap() time.Duration { return cmp.Or(p.fairGap, defaultFairGap) }

// GetOpenLimit returns the number of calls that a light client may have open. At the start of a burst all clients are light.
func (p *Pacer) GetOpenLimit() int {
	if p.isQueued {
		return 1
	}
	return LightBurst
}

// GetCreditTimeout returns how long a client waits for one issuer. That is several times what an equal share takes.
func (p *Pacer) GetCreditTimeout() time.Duration {
	return min(max(creditTimeoutFactor*MaxBatchCount*p.fairGap, minLease), maxCreditWait)
}

// Adjust applies the load of an answer. openCount includes its request.
func (p *Pacer) Adjust(load clientwire.Load, openCount int) {
	isCongested := load.QueueTime > targetQueueTime
	hasSmallWindow := openCount <= LightBurst || openCount <= MaxBatchCount && load.FairGap >= targetQueueTime
	switch {
	case load.FairGap < minFairGap:
		p.fairGap = 0
	case p.IsActive() || hasSmallWindow && (isCongested || load.IsHeavy):
		p.fairGap, p.isQueued = min(load.FairGap, maxFairGap), isCongested && !load.IsHeavy || load.QueueTime >= minHeldQueueTime
	}
}
