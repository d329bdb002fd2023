package antientropy

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// lease names the one peer that serves a large difference, so that a majority of the group stays
// free of that work. The other copies wait, compare again, and then find almost nothing.
type lease struct {
	holder *source
	// The holder's rate is measured from this time and position.
	startTime     time.Time
	startPosition storage.Position
}

func (l *lease) isAvailableTo(s *source) bool { return l.holder == nil || l.holder == s }

func (l *lease) grant(s *source, now time.Time) {
	*l = lease{holder: s, startTime: now, startPosition: s.pass.getJoinedEnd().Position}
}

func (l *lease) release(s *source) {
	if l.holder == s {
		l.holder = nil
	}
}

// measuredRate is how fast a copy advanced through a peer's log during its last leaseInterval.
type measuredRate struct {
	bytesPerSecond float64
	expiry         time.Time
}

func (r measuredRate) getEstimate(now time.Time) float64 {
	if now.Before(r.expiry) {
		return r.bytesPerSecond
	}
	return assumedBytesPerSecond
}

func (c *Copier) waitForLease(s *source) {
	c.interruptPass(s)
	s.pass.needsLease = true
}

// reviewLease moves the lease to a waiting peer that is expected to be much faster than the holder.
func (c *Copier) reviewLease() {
	l, holder, now := &c.lease, c.lease.holder, c.host.Now()
	if holder == nil || now.Sub(l.startTime) < leaseInterval {
		return
	}
	joinedBytes := float64(holder.pass.getJoinedEnd().Position) - float64(l.startPosition)
	holder.rate = measuredRate{joinedBytes / now.Sub(l.startTime).Seconds(), now.Add(rateLifetime)}
	best, bestRate := holder, minLeaseSpeedup*holder.rate.bytesPerSecond
	for slot := range c.sources {
		if s := &c.sources[slot]; s.pass != nil && s.pass.needsLease && s.rate.getEstimate(now) > bestRate {
			best, bestRate = s, s.rate.getEstimate(now)
		}
	}
	if best != holder {
		c.waitForLease(holder)
	}
	l.grant(best, now)
}
