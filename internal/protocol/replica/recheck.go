package replica

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

const (
	// recheckResolution is the precision with which records show an epoch's last use.
	recheckResolution = time.Second
	// Each recorded re-check writes its whole record again. So beyond maxPreciseRecheckCount epochs in one such interval, or
	// maxHourlyRecheckCount in an hour, times are rounded up to the hour. Beyond as many more, they are rounded up to the day.
	maxPreciseRecheckCount = 64
	maxHourlyRecheckCount  = 4096
	dayDuration            = 24 * time.Hour
	weekDuration           = 7 * dayDuration
)

// recheckRecorder selects the re-checks that retention must know about. Retention needs only
// each epoch's last use, so at most one re-check per epoch and interval causes a write.
type recheckRecorder struct {
	clocks                  peerClocks
	second, hour, day, week recheckInterval
}

type recheckInterval struct {
	end time.Time
	// isRecorded has the IDs of the epochs with a recorded re-check in the interval.
	isRecorded map[uint32]bool
	// preciseCount is the number of re-checks in the interval that were recorded to the second.
	preciseCount int
}

// advanceTo rounds now up. That gives most owners the same value, which anti-entropy then need not copy.
func (i *recheckInterval) advanceTo(now time.Time, resolution time.Duration) {
	if end := now.Truncate(resolution).Add(resolution); !end.Equal(i.end) {
		*i = recheckInterval{end: end, isRecorded: map[uint32]bool{}}
	}
}

// selectInterval returns the shortest interval around now that has the epoch with id, or has room for it. An old record
// takes the longest one within its age, because each of its versions also costs index memory, and reads of its epoch's other keys.
func (c *recheckRecorder) selectInterval(id uint32, age time.Duration, now time.Time) *recheckInterval {
	c.second.advanceTo(now, recheckResolution)
	c.hour.advanceTo(now, time.Hour)
	c.day.advanceTo(now, dayDuration)
	c.week.advanceTo(now, weekDuration)
	switch {
	case c.second.isRecorded[id]:
		return &c.second
	case age >= weekDuration:
		return &c.week
	case age >= dayDuration:
		return &c.day
	case age < time.Hour && len(c.second.isRecorded) < maxPreciseRecheckCount && c.hour.preciseCount < maxHourlyRecheckCount:
		c.hour.preciseCount++
		return &c.second
	case c.hour.isRecorded[id] || len(c.hour.isRecorded) < maxHourlyRecheckCount && !c.day.isRecorded[id]:
		return &c.hour
	}
	return &c.day
}

// recordRecheck reports whether it changed stored, whose mark an owner has endorsed at now.
// An epoch without a successor counts too, because this owner's log may lack the successor.
func (c *recheckRecorder) recordRecheck(epoch *registry.Epoch, stored *record.Record, now time.Time) bool {
	now = c.clocks.correctTime(now, false)
	if uint64(now.UnixMilli()) < stored.GetLatestUnixMilli()+uint64(recheckResolution.Milliseconds()) {
		return false
	}
	var age time.Duration
	if len(stored.Marks) > 0 && stored.Marks[0].UnixMilli > 0 {
		age = now.Sub(time.UnixMilli(int64(stored.Marks[0].UnixMilli)))
	}
	interval := c.selectInterval(epoch.ID, age, now)
	if interval.isRecorded[epoch.ID] {
		return false
	}
	interval.isRecorded[epoch.ID] = true
	return stored.JoinRecheck(uint64(interval.end.UnixMilli()))
}
