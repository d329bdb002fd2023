package routing

import (
	"context"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// backlogs has the calls that wait for window capacity, by their first
// endpoint, so that one full group blocks no other.
//
// Each backlog is a stack. Under lasting overload a queue would always send the
// call that is about to expire, and none would finish in time.
type backlogs map[string][]*Call

func (r *Router) deferCall(call *Call) {
	call.isScheduled = true
	r.backlogs[call.Endpoints[0]] = append(r.backlogs[call.Endpoints[0]], call)
}

// drainBacklogs expires the oldest calls and sends the newest ones that fit.
func (r *Router) drainBacklogs(now time.Time) {
	for key, calls := range r.backlogs {
		for ; len(calls) > 0 && (calls[0].isFinished || !now.Before(calls[0].Deadline)); calls = calls[1:] {
			r.finish(calls[0], context.DeadlineExceeded)
			calls[0] = nil
		}
		for ; len(calls) > 0; calls = calls[:len(calls)-1] {
			call := calls[len(calls)-1]
			if r.connections[call.Endpoints[r.chooseEndpoint(call, now)]].isFull() {
				break
			}
			call.isScheduled, calls[len(calls)-1] = false, nil
			r.advance(call, now)
		}
		if r.backlogs[key] = calls; len(calls) == 0 {
			delete(r.backlogs, key)
		}
	}
}

// A connection's window of open requests follows what the verifier admits.
// More would only wait in socket buffers, and be decided after their deadline.
const (
	minWindow     = 64
	initialWindow = 512
	maxWindow     = 2048
)

// isFull reports whether the window is exhausted. A nil connection is not full.
func (c *connection) isFull() bool { return c != nil && float64(len(c.open)) >= c.window }

func (c *connection) adjustWindow(reason certificate.Reason) {
	if reason == certificate.ReasonOverloaded {
		c.window = max(c.window-1, minWindow)
	} else if float64(len(c.open)) > c.window/2 {
		c.window = min(c.window+0.125, maxWindow)
	}
}
