package api

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// Bounds on one identity's HTTP requests, over all of its connections. Unlike the
// coordinator's admission, they count a request while it is read and written too.
const (
	maxOpenCalls   = 8192
	maxOpenStreams = 256
)

// Over HTTP a hold costs nearly half as much as a verdict, and the connection cannot be
// paused as a framed one can. So the holds of a client that exceeds its share are sent
// holdInterval apart, but within maxHoldDelay. See journal/interfaces.md.
const (
	holdInterval = time.Millisecond
	maxHoldDelay = time.Second
)

// Callers never removes an entry: there is one per identity that the CA issued.
type Callers struct{ byName sync.Map }

// GetCaller returns the same Caller for every call with one name.
func (c *Callers) GetCaller(name string) *Caller {
	caller, isKnown := c.byName.Load(name)
	if !isKnown {
		caller, _ = c.byName.LoadOrStore(name, &Caller{
			Name:         name,
			runningCalls: make(chan struct{}, maxRunningCalls),
			calls:        requestCounter{kind: "calls", limit: maxOpenCalls},
			streams:      requestCounter{kind: "streams", limit: maxOpenStreams},
		})
	}
	return caller.(*Caller)
}

// Caller is one identity's use of the HTTP API. It is safe for concurrent use.
type Caller struct {
	Name           string
	calls, streams requestCounter
	runningCalls   chan struct{}

	mutex      sync.Mutex
	nextHoldAt time.Time
}

type callerKey struct{}

// GetCaller returns the caller of a request that passed through Caller.Serve.
func GetCaller(ctx context.Context) *Caller { return ctx.Value(callerKey{}).(*Caller) }

// Serve passes a request to next, unless the caller has too many open requests.
func (c *Caller) Serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	open, isStream := &c.calls, isStreamProcedure(r.URL.Path)
	if isStream {
		open = &c.streams
	}
	if err := open.acquire(); err != nil {
		WriteError(w, r, connect.CodeUnavailable, fmt.Errorf("identity %q: %w", c.Name, err))
		return
	}
	defer open.release()
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, c))
	if isStream && r.ProtoMajor == 2 { // Connect rejects a bidirectional stream over HTTP/1.1
		w, r = prepareStream(w, r)
	}
	if r.URL.Path == qcmeshv1connect.VerifierServiceVerifyProcedure {
		slot := c.acquireSlot()
		defer slot.Release()
		r = r.WithContext(context.WithValue(r.Context(), slotKey{}, slot))
	}
	next.ServeHTTP(w, r)
}

// ScheduleHold returns the time at which to send the hold for a request.
func (c *Caller) ScheduleHold(receivedAt time.Time) time.Time {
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
		return fmt.Errorf("the limit of %d open %s at one server is reached", c.limit, c.kind)
	}
	return nil
}

func (c *requestCounter) release() { c.openCount.Add(-1) }
