package replica

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	clockHistoryVersion = 1
	maxClockGapCount    = 16
	// minClockGapMillis is the least jump of the group's time that a running owner records.
	minClockGapMillis = int64(time.Minute / time.Millisecond)
	// clockSaveIntervalMillis bounds the error of the saved time. So after a restart, only a gap of twice that is recorded.
	clockSaveIntervalMillis = int64(time.Hour / time.Millisecond)
)

var clockHistoryKey = storage.Key{Space: host.SpaceReplica, Round: 4 << 32}

// clockGap is an interval of the group's time, in Unix milliseconds, that this owner has not seen pass.
type clockGap struct{ start, end int64 }

func (g *clockGap) Code(c *codec.Coder) {
	codec.Uint(c, &g.start)
	codec.Uint(c, &g.end)
}

// ClockGaps is in the order of occurrence. A gap may be the correction of clocks that were behind, so it adds to no mark's age.
type ClockGaps []clockGap

// CorrectTime returns the latest time at which an event that was dated unixMilli can have happened.
// It preserves order, so it also applies to the latest or earliest of several times.
func (g ClockGaps) CorrectTime(unixMilli int64) int64 {
	for _, gap := range g {
		unixMilli = max(unixMilli, min(unixMilli+gap.end-gap.start, gap.end))
	}
	return unixMilli
}

// clockHistory follows the group's time while this owner is active.
type clockHistory struct {
	// savedUnixMilli is 0 in a store that is new or from an earlier release.
	savedUnixMilli int64
	gaps           ClockGaps
	// lastUnixMilli is 0 until the process has observed a time.
	lastUnixMilli int64
}

func (h *clockHistory) Code(c *codec.Coder) {
	codec.Version(c, clockHistoryVersion)
	codec.Uint(c, &h.savedUnixMilli)
	codec.Slice(c, (*[]clockGap)(&h.gaps), (*clockGap).Code)
}

// observeTime reports whether the history must be saved.
func (h *clockHistory) observeTime(now int64) (isChanged bool) {
	previous, minGap := h.lastUnixMilli, minClockGapMillis
	if previous == 0 {
		previous, minGap = h.savedUnixMilli, 2*clockSaveIntervalMillis
	}
	h.lastUnixMilli = now
	switch {
	case previous == 0:
	case now-previous >= minGap:
		if h.gaps = append(h.gaps, clockGap{previous, now}); len(h.gaps) > maxClockGapCount {
			h.gaps[1].start = max(h.gaps[1].start-(h.gaps[0].end-h.gaps[0].start), 0)
			h.gaps = h.gaps[1:]
		}
	case previous-now >= minClockGapMillis:
		// Clocks that were ahead would otherwise delay every prune until that time. If they are behind instead, their correction is a new gap.
		h.gaps = slices.DeleteFunc(h.gaps, func(gap clockGap) bool { return gap.start >= now })
		for index := range h.gaps {
			h.gaps[index].end = min(h.gaps[index].end, now)
		}
	case now-h.savedUnixMilli < clockSaveIntervalMillis:
		return false
	}
	h.savedUnixMilli = now
	return true
}

// observeGroupTime does nothing during a recovery, which may have no sample of the peers' clocks yet.
func (r *Replica) observeGroupTime() {
	if r.host.Active && r.clockHistory.observeTime(max(r.GetGroupTime().UnixMilli(), 1)) {
		r.host.PutUnreported(clockHistoryKey, 0, &r.clockHistory)
	}
}

// CopyClockGaps returns the gaps up to now.
func (r *Replica) CopyClockGaps() ClockGaps {
	r.observeGroupTime()
	return slices.Clone(r.clockHistory.gaps)
}
