package routing

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/codec"
	"github.com/wilhaven/qcmesh/internal/transport"
)

const (
	minHedgeDelay     = 2 * time.Millisecond
	initialHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay     = time.Second
	// Hedges must not multiply the load on a mesh that is slow everywhere. Each
	// silence that ends in an answer adds hedgeCost to a penalty, and each
	// acceptance subtracts 1. Above maxHedgePenalty the router waits four times longer.
	hedgeCost       = 25
	maxHedgePenalty = 3 * hedgeCost
	// deadlineResolution is how late a call's deadline may be noticed.
	deadlineResolution = 50 * time.Millisecond
	// silenceTimeout is far above the time in which a verifier answers any request.
	silenceTimeout = 15 * time.Second
)

// latencyEstimate is a moving mean and mean deviation, as in TCP's timer.
type latencyEstimate struct{ mean, deviation time.Duration }

func (e *latencyEstimate) addSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/2
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 16
	e.mean += (sample - e.mean) / 16
}

func (e *latencyEstimate) getHedgeDelay() time.Duration {
	if e.mean == 0 {
		return initialHedgeDelay
	}
	return min(max(e.mean+4*e.deviation, minHedgeDelay), maxHedgeDelay)
}

// connection is a router's link to one verifier.
//
// Hedging follows the silence of a connection, not the age of a request. A
// paused or isolated verifier answers nothing, whereas an overloaded one keeps
// answering, and hedging its requests would only add load.
type connection struct {
	router        *Router
	endpoint      string
	conn          *transport.Conn
	isEstablished atomic.Bool

	// Guarded by the router's mutex.
	open   map[uint64]attempt
	window float64
	// activeAt is the last response, or the request that ended an idle period.
	activeAt  time.Time
	isSilent  bool
	timer     *time.Timer
	nextSweep time.Time

	// Owned by the reader goroutine.
	coder     codec.Coder
	responses []Response
}

type attempt struct {
	call   *Call
	sentAt time.Time
}

func (r *Router) getConnection(endpoint string) *connection {
	c := r.connections[endpoint]
	if c == nil {
		if len(r.connections) >= r.config.MaxConnections {
			r.closeLongestIdle()
		}
		c = &connection{router: r, endpoint: endpoint, conn: transport.NewConn(Protocol), open: make(map[uint64]attempt), window: initialWindow}
		c.timer = time.AfterFunc(maxHedgeDelay, c.checkProgress)
		r.connections[endpoint] = c
		go c.conn.Dial(r.ctx, endpoint, r.config.TLS, c)
	}
	return c
}

func (r *Router) closeLongestIdle() {
	var oldest *connection
	for _, c := range r.connections {
		if len(c.open) == 0 && (oldest == nil || c.activeAt.Before(oldest.activeAt)) {
			oldest = c
		}
	}
	if oldest != nil {
		delete(r.connections, oldest.endpoint)
		oldest.conn.Close()
	}
}

func (c *connection) send(call *Call, now time.Time) {
	r := c.router
	if len(c.open) == 0 {
		c.activeAt = now
		c.timer.Reset(r.latency.getHedgeDelay())
	}
	r.request = Request{ID: r.request.ID + 1, Client: call.Client, Certificate: call.Certificate}
	c.open[r.request.ID] = attempt{call, now}
	// Each hedge waits four times longer, so a slow group is not sent five copies.
	call.nextHedge = now.Add(min(r.latency.getHedgeDelay()<<(2*min(call.attemptCount, 4)), maxHedgeDelay))
	call.attemptCount++
	call.openCount++
	if c.conn.Send(func(frame []byte) []byte { return r.coder.Append(frame, &r.request) }) {
		c.conn.ScheduleFlush()
	}
}

// checkProgress runs on a timer while requests are open. A request that was
// answered elsewhere stays open here, and its answer ends the silence.
func (c *connection) checkProgress() {
	r := c.router
	r.mutex.Lock()
	defer r.unlock()
	if len(c.open) == 0 {
		return
	}
	now, delay := time.Now(), r.latency.getHedgeDelay()
	silence := now.Sub(c.activeAt)
	if silence > silenceTimeout {
		c.conn.Close()
		return
	}
	wait := deadlineResolution
	if r.hedgePenalty > maxHedgePenalty {
		delay = min(4*delay, maxHedgeDelay)
	}
	switch {
	case c.isSilent:
	case silence < delay:
		wait = min(wait, delay-silence)
	default:
		c.isSilent = true
	}
	if c.isSilent || now.After(c.nextSweep) {
		c.nextSweep = now.Add(deadlineResolution)
		wait = min(wait, max(c.sweepCalls(now), delay/4))
		r.drainBacklogs(now)
	}
	c.timer.Reset(wait)
}

// sweepCalls expires and hedges the open calls, and returns the time until the
// next hedge.
func (c *connection) sweepCalls(now time.Time) time.Duration {
	wait := maxHedgeDelay
	for _, open := range c.open {
		switch call := open.call; {
		case call.isFinished:
		case !now.Before(call.Deadline):
			c.router.finish(call, context.DeadlineExceeded)
		case !c.isSilent:
		case now.Before(call.nextHedge):
			wait = min(wait, call.nextHedge.Sub(now))
		default:
			c.router.advance(call, now)
		}
	}
	return wait
}

// HandleFrame implements transport.Handler.
func (c *connection) HandleFrame(payload []byte) error {
	c.responses = append(c.responses, Response{Result: new(certificate.Result)})
	err := c.coder.Decode(payload, &c.responses[len(c.responses)-1])
	if err != nil {
		c.responses = c.responses[:len(c.responses)-1]
	}
	return err
}

// HandleIdle implements transport.Handler.
func (c *connection) HandleIdle() {
	if len(c.responses) == 0 {
		c.isEstablished.Store(true)
		return
	}
	r := c.router
	r.mutex.Lock()
	defer r.unlock()
	if c.isSilent {
		r.hedgePenalty = min(r.hedgePenalty, maxHedgePenalty) + hedgeCost
	}
	c.activeAt, c.isSilent = time.Now(), false
	for index := range c.responses {
		c.handleResponse(&c.responses[index], c.activeAt)
	}
	r.drainBacklogs(c.activeAt)
	clear(c.responses)
	if c.responses = c.responses[:0]; len(c.open) == 0 {
		c.timer.Stop()
	}
}

func (c *connection) handleResponse(response *Response, now time.Time) {
	r := c.router
	answered, ok := c.open[response.ID]
	if !ok {
		return
	}
	delete(c.open, response.ID)
	c.adjustWindow(response.Result.Reason)
	call := answered.call
	// Neither outcome says anything about the health of a relay.
	if (response.IsForwarded || response.Result.Reason == certificate.ReasonNoMajority) && slices.Contains(call.Endpoints, c.endpoint) {
		r.avoidedUntil[c.endpoint] = now.Add(avoidanceInterval)
	}
	switch call.openCount--; {
	case call.isFinished:
	case response.Rejection != "":
		call.result, call.err = nil, fmt.Errorf("%w by %s: %s", ErrRejected, c.endpoint, response.Rejection)
		r.finish(call, nil)
	default:
		if response.Result.Verdict == certificate.VerdictAccept {
			r.latency.addSample(now.Sub(answered.sentAt))
			r.hedgePenalty = max(r.hedgePenalty-1, 0)
		}
		r.handleResult(call, response.Result, now)
	}
}

// HandleClose implements transport.Handler.
func (c *connection) HandleClose(err error) {
	c.HandleIdle()
	r := c.router
	r.mutex.Lock()
	defer r.unlock()
	c.timer.Stop()
	if r.connections[c.endpoint] != c {
		return // closed while idle
	}
	now := time.Now()
	delete(r.connections, c.endpoint)
	r.avoidedUntil[c.endpoint] = now.Add(avoidanceInterval)
	for _, failed := range c.open {
		if failed.call.openCount--; !failed.call.isFinished {
			failed.call.err = err
			r.advance(failed.call, now)
		}
	}
	clear(c.open)
	r.drainBacklogs(now)
}
