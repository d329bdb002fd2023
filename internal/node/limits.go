package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Bounds on one identity's HTTP requests, over all of its connections. Unlike the
// coordinator's admission, they count a request while it is read and written too.
const (
	maxOpenCalls   = 8192
	maxOpenStreams = 256
)

// Over HTTP a hold costs nearly half as much as a verdict, and the connection cannot be
// paused as in frames.go. So the holds of a client that exceeds its share are sent
// holdInterval apart, but within maxHoldDelay. See journal/interfaces.md.
const (
	holdInterval = time.Millisecond
	maxHoldDelay = time.Second
)

// httpCallers never removes an entry: there is one per identity that the CA issued.
type httpCallers struct{ byName sync.Map }

func (c *httpCallers) getCaller(name string) *httpCaller {
	caller, isKnown := c.byName.Load(name)
	if !isKnown {
		caller, _ = c.byName.LoadOrStore(name, &httpCaller{
			name:         name,
			runningCalls: make(chan struct{}, maxRunningCalls),
			calls:        requestCounter{kind: "calls", limit: maxOpenCalls},
			streams:      requestCounter{kind: "streams", limit: maxOpenStreams},
		})
	}
	return caller.(*httpCaller)
}

// httpCaller is one identity's use of the HTTP API. It is safe for concurrent use.
type httpCaller struct {
	name           string
	calls, streams requestCounter
	runningCalls   chan struct{}

	mutex      sync.Mutex
	nextHoldAt time.Time
}

// scheduleHold returns the time at which to send the hold for a request.
func (c *httpCaller) scheduleHold(receivedAt time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sendAt := receivedAt.Add(min(max(c.nextHoldAt.Sub(receivedAt), 0), maxHoldDelay))
	c.nextHoldAt = sendAt.Add(holdInterval)
	return sendAt
}

type requestCounter struct {
	kind      string
	limit     int64
	openCount atomic.Int64
}

func (c *requestCounter) acquire() error {
	if c.openCount.Add(1) > c.limit {
		c.release()
		return fmt.Errorf("the limit of %d open %s at one verifier is reached", c.limit, c.kind)
	}
	return nil
}

func (c *requestCounter) release() { c.openCount.Add(-1) }
