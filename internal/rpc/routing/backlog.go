package routing

import (
	"context"
	"errors"
	"time"
)

// ErrWindowFull is wrapped by the error of a call that ended while it waited for
// a connection's window.
var ErrWindowFull = errors.New("not sent, because the verifier takes no more open requests")

// deferCall adds call to the backlog of a full connection.
//
// The backlog is a stack. Under lasting overload a queue would always send the
// call that is about to expire, and none would finish in time.
func (c *connection) deferCall(call *Call, now time.Time) {
	c.scheduleSweep(now, now)
	call.isScheduled, call.err = true, ErrWindowFull
	if len(c.backlog) == 0 || call.Deadline.After(c.backlogDeadline) {
		c.backlogDeadline = call.Deadline
	} else if !call.hasTimer && c.backlogDeadline.Sub(call.Deadline) > deadlineResolution {
		// drainBacklog would not reach this call until those below it expire.
		call.hasTimer = true
		time.AfterFunc(time.Until(call.Deadline), func() { c.router.Cancel(call, context.DeadlineExceeded) })
	}
	c.backlog = append(c.backlog, call)
}

// drainBacklog expires the oldest calls and sends the newest ones that fit.
func (c *connection) drainBacklog(now time.Time) {
	for len(c.backlog) > 0 && (c.backlog[0].isFinished || !now.Before(c.backlog[0].Deadline)) {
		c.router.finish(c.backlog[0], context.DeadlineExceeded)
		c.backlog[0], c.backlog = nil, c.backlog[1:]
	}
	c.fillWindow(c, now)
}

// fillWindow resumes the newest calls in the backlog of source while c has room.
func (c *connection) fillWindow(source *connection, now time.Time) {
	for last := len(source.backlog) - 1; last >= 0 && !c.isFull(now); last-- {
		call := source.backlog[last]
		call.isScheduled, source.backlog[last], source.backlog = false, nil, source.backlog[:last]
		if c.router.advance(call, now); len(source.backlog) > last {
			return // this call cannot use c
		}
	}
}

// drainGroupBacklogs takes calls that wait for the other owners of c's group.
func (c *connection) drainGroupBacklogs(now time.Time) {
	for _, endpoint := range c.group {
		if source := c.router.connections[endpoint]; source != nil {
			c.fillWindow(source, now)
		}
	}
}

// rerouteBacklog lets the calls that wait for a failed connection choose again.
func (c *connection) rerouteBacklog(now time.Time) {
	calls := c.backlog
	c.backlog = nil
	for _, call := range calls {
		call.isScheduled = false
		c.router.advance(call, now)
	}
}
