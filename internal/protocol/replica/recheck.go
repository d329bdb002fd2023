package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

const (
	// recheckResolution is the precision with which records show an epoch's last use.
	recheckResolution = time.Second
	// Beyond maxPreciseRecheckCount epochs in one such interval, times are rounded up to coarseRecheckResolution.
	maxPreciseRecheckCount  = 64
	coarseRecheckResolution = time.Hour
)

// recheckRecorder selects the re-checks that retention must know about. Retention needs only
// each epoch's last use, so at most one re-check per epoch and interval causes a write.
type recheckRecorder struct {
	clocks          peerClocks
	precise, coarse recheckInterval
}

type recheckInterval struct {
	end time.Time
	// isRecorded has the IDs of the epochs with a recorded re-check in the interval.
	isRecorded map[uint32]bool
}

// advanceTo rounds now up. That gives most owners the same value, which anti-entropy then need not copy.
func (i *recheckInterval) advanceTo(now time.Time, resolution time.Duration) {
	if end := now.Truncate(resolution).Add(resolution); !end.Equal(i.end) {
		*i = recheckInterval{end: end, isRecorded: map[uint32]bool{}}
	}
}

// recordRecheck reports whether it changed stored, whose mark an owner has endorsed at now.
// An epoch without a successor counts too, because this owner's log may lack the successor.
func (c *recheckRecorder) recordRecheck(epoch *registry.Epoch, stored *record.Record, now time.Time) bool {
	now = c.clocks.correctTime(now, false)
	if uint64(now.UnixMilli()) < stored.GetLatestUnixMilli()+uint64(recheckResolution.Milliseconds()) {
		return false
	}
	interval := &c.precise
	interval.advanceTo(now, recheckResolution)
	if len(interval.isRecorded) == maxPreciseRecheckCount && !interval.isRecorded[epoch.ID] {
		interval = &c.coarse
		interval.advanceTo(now, coarseRecheckResolution)
	}
	if interval.isRecorded[epoch.ID] {
		return false
	}
	interval.isRecorded[epoch.ID] = true
	return stored.JoinRecheck(uint64(interval.end.UnixMilli()))
}
