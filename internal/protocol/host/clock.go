package host

import "time"

// Clock has the time of the current event. Only the driver that created it can set it.
type Clock struct{ now time.Time }

// NewClock returns a clock that is set to now.
func NewClock(now time.Time) *Clock { return &Clock{now} }

// SetTime sets the time of the following events.
func (c *Clock) SetTime(now time.Time) { c.now = now }

// Now returns the time of the current event. Only timeouts and audit fields use it.
func (h *Host) Now() time.Time { return h.clock.now }

// IsDue reports whether deadline has been reached.
func (h *Host) IsDue(deadline time.Time) bool { return !h.clock.now.Before(deadline) }
