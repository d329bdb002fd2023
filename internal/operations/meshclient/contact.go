package meshclient

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// A follower notices a pause of its process if a tick of pauseCheckInterval is over maxTickDelay late.
	pauseCheckInterval = 250 * time.Millisecond
	maxTickDelay       = 2 * time.Second
	// contactTimeout is how long a follower tries its addresses after a pause.
	contactTimeout = 8 * time.Second
)

// contactMonitor separates an outage whose start a follower saw, which it waits through, from
// a loss of contact during its own pause, in which all nodes may have moved to other hosts.
type contactMonitor struct {
	// lastTickNanoseconds and resumedNanoseconds are on the wall clock, which also runs while the machine is suspended.
	lastTickNanoseconds, resumedNanoseconds atomic.Int64
	// contactAt is the start of the last successful attempt, and failedAt the end of the first failed one since.
	contactAt, failedAt time.Time
	hasLostContact      bool
}

// watchPauses returns when ctx ends.
func (m *contactMonitor) watchPauses(ctx context.Context) {
	for ticks := time.Tick(pauseCheckInterval); ctx.Err() == nil; <-ticks {
		m.recordTick(time.Now())
	}
}

func (m *contactMonitor) recordTick(now time.Time) {
	if last := m.lastTickNanoseconds.Swap(now.UnixNano()); last != 0 && now.UnixNano()-last > int64(pauseCheckInterval+maxTickDelay) {
		m.resumedNanoseconds.Store(now.UnixNano())
	}
}

// recordAttempt takes the result of an attempt to reach the mesh. It returns an error if the follower must give up.
func (m *contactMonitor) recordAttempt(startedAt, now time.Time, failure error) error {
	m.recordTick(now)
	switch {
	case failure == nil:
		m.contactAt, m.failedAt, m.hasLostContact = startedAt, time.Time{}, false
	case m.failedAt.IsZero():
		m.failedAt, m.hasLostContact = now, !m.contactAt.IsZero() && m.resumedNanoseconds.Load() > m.contactAt.UnixNano()
	case m.hasLostContact && now.Sub(m.failedAt) >= contactTimeout:
		return fmt.Errorf("no known verifier has answered since this process was paused, so all of them may have moved; "+
			"if they have, copy the mesh's current client/config.json; then start this command again: %w", failure)
	}
	return nil
}
