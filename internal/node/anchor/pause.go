package anchor

import (
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// PauseDetector counts the intervals above host.MaxPauseDuration between two of its calls. A process
// that is resumed from a snapshot sees one as soon as either of its clocks is correct again.
// The zero value is ready, and safe for concurrent use.
type PauseDetector struct {
	mutex      sync.Mutex
	lastCall   time.Time
	pauseCount uint64
}

// CountPauses returns the number of pauses so far.
func (d *PauseDetector) CountPauses() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	// The monotonic clock stops with a suspended machine, and the wall clock is then stepped.
	wallInterval := time.Duration(now.UnixNano() - d.lastCall.UnixNano())
	if !d.lastCall.IsZero() && max(now.Sub(d.lastCall), wallInterval) > host.MaxPauseDuration {
		d.pauseCount++
	}
	d.lastCall = now
	return d.pauseCount
}
