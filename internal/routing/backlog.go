package routing

import (
	"context"
	"time"
)

// backlogs has the calls that wait for room on a connection, by their first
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
			if r.isFull(call.Endpoints[r.chooseEndpoint(call, now)]) {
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

func (r *Router) isFull(endpoint string) bool {
	c := r.connections[endpoint]
	return c != nil && len(c.open) >= maxOpenPerConnection
}
