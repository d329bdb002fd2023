package router

import "time"

// A link with minDeferringOpenCount open requests defers its frames until they are 1/deferralDivisor of those, and for at most maxDeferral.
// By Little's law that adds at most the same fraction to the latency. A write and its read cost as much as several
// frames do. journal/decisions/saturation-with-prechecks.md has the measurements.
const (
	minDeferringOpenCount, deferralDivisor = 32, 8
	maxDeferral                            = 2 * time.Millisecond
)

// coalescer chooses when the queued frames of each connection are transmitted.
type coalescer struct {
	// due are transmitted at the end of the current event, and deferred at flushAt.
	due, deferred []*connection
	flushAt       time.Time
}

// addFrame records a frame of c, whose link has openCount open requests. isFirst means that c has no other queued frame.
func (q *coalescer) addFrame(now time.Time, c *connection, isFirst bool, openCount int) {
	switch {
	case c.deferredCount == 0 && !isFirst: // Its flush is already scheduled.
	case openCount < minDeferringOpenCount || c.deferredCount+1 >= openCount/deferralDivisor:
		q.due, c.deferredCount = append(q.due, c), 0
	default:
		if len(q.deferred) == 0 {
			q.flushAt = now.Add(maxDeferral)
		}
		if c.deferredCount++; c.deferredCount == 1 {
			q.deferred = append(q.deferred, c)
		}
	}
}

// getFlushTime returns when takeDue must run, or false if nothing is deferred.
func (q *coalescer) getFlushTime() (time.Time, bool) { return q.flushAt, len(q.deferred) > 0 }

// takeDue appends to connections those that must be flushed now.
func (q *coalescer) takeDue(now time.Time, connections []*connection) []*connection {
	connections = append(connections, q.due...)
	clear(q.due)
	if q.due = q.due[:0]; now.Before(q.flushAt) {
		return connections
	}
	for _, c := range q.deferred {
		if c.deferredCount > 0 {
			connections, c.deferredCount = append(connections, c), 0
		}
	}
	clear(q.deferred)
	q.deferred = q.deferred[:0]
	return connections
}
