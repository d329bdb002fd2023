package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// recheckResolution is the precision with which records show an epoch's last use.
const recheckResolution = time.Second

// recheckRecorder selects the re-checks that retention must know about. Retention needs only
// each epoch's last use, so at most one re-check per epoch and recheckResolution causes a write.
type recheckRecorder struct {
	intervalEnd time.Time
	// isRecorded has the IDs of the epochs with a recorded re-check in that interval.
	isRecorded map[uint32]bool
}

// recordRecheck reports whether it changed stored, whose mark an owner has endorsed at now.
// It skips an epoch without a successor, whose age will count from a later time in any case.
func (c *recheckRecorder) recordRecheck(state *registry.State, epoch *registry.Epoch, stored *record.Record, now time.Time) bool {
	if uint64(now.UnixMilli()) < stored.GetLatestUnixMilli()+uint64(recheckResolution.Milliseconds()) || !state.HasSuccessor(epoch.Name, epoch.Number) {
		return false
	}
	// Rounding gives most owners the same value, which anti-entropy then need not copy.
	if end := now.Truncate(recheckResolution).Add(recheckResolution); !end.Equal(c.intervalEnd) {
		*c = recheckRecorder{intervalEnd: end, isRecorded: map[uint32]bool{}}
	}
	if c.isRecorded[epoch.ID] {
		return false
	}
	c.isRecorded[epoch.ID] = true
	return stored.JoinRecheck(uint64(c.intervalEnd.UnixMilli()))
}
