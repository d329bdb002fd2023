package storage

import (
	"math/rand/v2"
	"time"
)

// pruneDelay postpones the removal of segments by a random time. The owners of a group prune the same keys
// at the same moment, and without it no majority would be free of that work. Only the compactor uses it.
type pruneDelay struct {
	start time.Time // Of the unfinished prune, or zero.
	share float64   // Of the maximum delay.
}

// getDeadline returns when the removal of size bytes may start. The maximum delay is many times the duration of that work.
func (d *pruneDelay) getDeadline(size Position, thresholds *limits) time.Time {
	if d.start.IsZero() {
		d.start, d.share = time.Now(), rand.Float64()
	}
	maximum := min(float64(size)/(1<<20)*float64(thresholds.pruneDelayPerMebibyte), float64(maxPruneDelay))
	return d.start.Add(time.Duration(d.share * maximum))
}

// postponeRemovals reports whether targets must wait, and then requests another prune for the end of the delay.
// They do not wait if the disk has less free space than they occupy.
func (p *pruner) postponeRemovals(targets []fileUsage[segment]) bool {
	s := p.store
	var size Position
	for _, target := range targets {
		size += target.size
	}
	deadline := p.delay.getDeadline(size, s.options.limits)
	freeBytes, err := s.directory.fs.GetFreeBytes(s.directory.path)
	if !time.Now().Before(deadline) || err == nil && freeBytes < uint64(size) {
		return false
	}
	s.workers.Go(func() {
		if s.workers.sleepUntil(deadline) == nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.isRequested = true
			s.compactor.signal.notify()
		}
	})
	return true
}
