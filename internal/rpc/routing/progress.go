package routing

import (
	"context"
	"time"
)

const (
	// deadlineResolution is how late a call's deadline may be noticed.
	deadlineResolution = 50 * time.Millisecond
	// silenceTimeout is far above the time in which a verifier answers any request.
	silenceTimeout = 15 * time.Second
)

// scheduleCheck makes checkProgress run within delay.
func (c *connection) scheduleCheck(delay time.Duration, now time.Time) {
	if c.nextCheck.IsZero() || delay < c.nextCheck.Sub(now) {
		c.nextCheck = now.Add(delay)
		c.timer.Reset(delay)
	}
}

// scheduleSweep must precede the addition of a call that needs attention at deadline.
func (c *connection) scheduleSweep(deadline, now time.Time) {
	if len(c.open)+len(c.backlog) == 0 || c.nextSweep.Sub(deadline) > deadlineResolution {
		c.nextSweep = deadline
		c.scheduleCheck(deadline.Sub(now), now)
	}
}

// checkProgress runs on a timer unless the connection is idle. A request that was
// answered elsewhere stays open here, and its answer ends the silence.
func (c *connection) checkProgress() {
	r := c.router
	r.mutex.Lock()
	defer r.unlock()
	if c.nextCheck = (time.Time{}); c.isIdle() || r.connections[c.endpoint] != c {
		return
	}
	now, wait := time.Now(), maxHedgeDelay
	delay, silence := c.getHedgeDelay(now), now.Sub(c.activeAt)
	switch {
	case c.isEstablished && len(c.open) == 0: // the window is paused
	case silence > silenceTimeout:
		c.conn.Close()
		return
	case c.isSilent:
	case silence < delay:
		wait = min(wait, delay-silence)
	default:
		c.isSilent, c.site = true, r.findSite(c.endpoint)
		c.site.recordSilence(now)
	}
	isSweepDue := !now.Before(c.nextSweep)
	if isSweepDue {
		c.expireCalls(now)
	}
	if c.isSilent {
		wait = min(wait, max(c.hedgeCalls(now), delay/4))
	}
	if c.isSilent && isSweepDue {
		c.rerouteBacklog(now)
	}
	if c.isSilent || isSweepDue {
		c.drainBacklog(now)
	}
	c.scheduleCheck(min(wait, c.nextSweep.Sub(now)), now)
}

// expireCalls ends the open calls whose deadline has passed, and sets nextSweep.
func (c *connection) expireCalls(now time.Time) {
	wait := maxHedgeDelay
	if len(c.backlog) > 0 || c.isSilent {
		wait = 0 // these calls can become sendable without an event
	}
	for _, open := range c.open {
		if remaining := open.call.Deadline.Sub(now); remaining > 0 {
			wait = min(wait, remaining)
		} else {
			c.router.finish(open.call, context.DeadlineExceeded)
		}
	}
	c.nextSweep = now.Add(max(wait, deadlineResolution))
}

// hedgeCalls hedges the open calls that are due, and returns the time until the next.
func (c *connection) hedgeCalls(now time.Time) time.Duration {
	wait := deadlineResolution
	for _, open := range c.open {
		switch call := open.call; {
		case call.isFinished:
		case now.Before(call.nextHedge):
			wait = min(wait, call.nextHedge.Sub(now))
		default:
			c.router.advance(call, now)
		}
	}
	return wait
}
