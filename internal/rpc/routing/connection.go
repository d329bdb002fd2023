package routing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

const (
	// From coalescingThreshold open requests, a write waits for a fraction of the latency.
	coalescingThreshold = 8
	coalescingDivisor   = 8
	maxCoalescingDelay  = 4 * time.Millisecond
)

// connection is a router's link to one verifier.
//
// Hedging follows the silence of a connection, not the age of a request. A
// paused or isolated verifier answers nothing, whereas an overloaded one keeps
// answering, and hedging its requests would only add load.
type connection struct {
	router   *Router
	endpoint string
	conn     *transport.Conn

	// Guarded by the router's mutex. Only the reader goroutine sets isEstablished.
	isEstablished bool
	site          *site
	open          map[uint64]attempt
	window        window
	backlog       []*Call
	// backlogDeadline is at least the latest deadline in backlog.
	backlogDeadline time.Time
	// group has the endpoints that are equivalent to this one.
	group []string
	// lastLatency is that of the last acceptance, which came at acceptedAt.
	lastLatency time.Duration
	acceptedAt  time.Time
	// activeAt is the last response, or the request that ended an idle period.
	activeAt time.Time
	isSilent bool
	// lateAt is the last answer that came long after another verifier's.
	lateAt time.Time
	// timer runs checkProgress at nextCheck, which is zero if it is stopped.
	timer     *time.Timer
	nextCheck time.Time
	// nextSweep is when the open calls are next searched for expired ones.
	nextSweep time.Time

	// Owned by the reader goroutine.
	coder     codec.Coder
	responses []Response
}

type attempt struct {
	call   *Call
	sentAt time.Time
}

func (r *Router) openConnection(endpoint string, now time.Time) *connection {
	c := &connection{
		router: r, endpoint: endpoint, conn: transport.NewConn(Protocol), site: r.findSite(endpoint),
		open: make(map[uint64]attempt), window: window{size: initialWindow}, activeAt: now,
	}
	c.timer, c.nextCheck = time.AfterFunc(maxHedgeDelay, c.checkProgress), now.Add(maxHedgeDelay)
	r.connections[endpoint] = c
	go c.conn.Dial(r.ctx, endpoint, r.config.TLS, c)
	return c
}

func (c *connection) isIdle() bool { return c.isEstablished && len(c.open) == 0 && len(c.backlog) == 0 }

func (c *connection) isFull(now time.Time) bool { return c.window.isFull(len(c.open), now) }

func (c *connection) isWorking(now time.Time) bool {
	return c.isEstablished && !c.isSilent && !c.router.isAvoided(c.endpoint, now)
}

func (r *Router) closeLongestIdle(excluded *connection) {
	var oldest *connection
	for _, c := range r.connections {
		if c != excluded && c.isIdle() && (oldest == nil || c.activeAt.Before(oldest.activeAt)) {
			oldest = c
		}
	}
	if oldest != nil {
		delete(r.connections, oldest.endpoint)
		oldest.conn.Close()
	}
}

func (c *connection) send(call *Call, now time.Time) {
	r, delay := c.router, c.getHedgeDelay(now)
	if len(c.open) == 0 {
		c.activeAt = now
		c.scheduleCheck(delay, now)
	}
	c.scheduleSweep(call.Deadline, now)
	r.request = Request{ID: r.request.ID + 1, Client: call.Client, Certificate: call.Certificate}
	c.open[r.request.ID] = attempt{call, now}
	// Each hedge waits four times longer, so a slow group is not sent five copies.
	call.nextHedge = now.Add(min(delay<<(2*min(call.attemptCount, 4)), maxHedgeDelay))
	if errors.Is(call.err, ErrWindowFull) {
		call.err = nil
	}
	call.attemptCount++
	call.openCount++
	if c.conn.Send(func(frame []byte) []byte { return r.coder.Append(frame, &r.request) }) {
		c.scheduleFlush()
	}
}

// scheduleFlush sends at once unless many requests are open. They then wait at the
// verifier anyway, and a short delay lets several share a packet and a wake-up.
func (c *connection) scheduleFlush() {
	if len(c.open) < coalescingThreshold {
		c.conn.ScheduleFlush()
	} else {
		time.AfterFunc(min(c.lastLatency/coalescingDivisor, maxCoalescingDelay), c.conn.Flush)
	}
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
	if len(c.responses) == 0 && c.isEstablished {
		return
	}
	r := c.router
	r.mutex.Lock()
	defer r.unlock()
	now, openCount := time.Now(), len(c.open)
	wasFull, wasSilent, silence := c.isFull(now), c.isSilent, now.Sub(c.activeAt)
	c.activeAt, c.isSilent, c.isEstablished = now, false, true
	r.sites.recordAnswer(c.site)
	for index := range c.responses {
		response := &c.responses[index]
		c.window.adjustSize(response.Load, openCount, now)
		c.handleResponse(response, now)
	}
	if wasSilent && !c.lateAt.Equal(now) {
		r.hedgeTimer.recordNeedlessHedge()
	}
	if c.acceptedAt.Equal(now) {
		r.hedgeTimer.addSample(silence)
	}
	if c.drainBacklog(now); wasFull {
		c.drainGroupBacklogs(now)
	}
	clear(c.responses)
	if c.responses = c.responses[:0]; c.isIdle() {
		c.nextCheck = time.Time{}
		c.timer.Stop()
	} else if wasSilent {
		c.scheduleCheck(c.getHedgeDelay(now), now)
	}
}

func (c *connection) handleResponse(response *Response, now time.Time) {
	r := c.router
	answered, ok := c.open[response.ID]
	if !ok {
		return
	}
	delete(c.open, response.ID)
	call := answered.call
	// Neither outcome says anything about the health of a relay.
	if (response.IsForwarded || response.Result.Reason == certificate.ReasonNoMajority) && slices.Contains(call.Endpoints, c.endpoint) {
		r.avoidedUntil[c.endpoint] = now.Add(avoidanceInterval)
	}
	if latency := now.Sub(answered.sentAt); call.isFinished && call.result != nil && latency > 2*c.getHedgeDelay(now) {
		// Only this verifier is slow, so its latency must not lengthen any hedge delay.
		c.lateAt = now
	} else if response.Result.Verdict == certificate.VerdictAccept {
		c.lastLatency, c.acceptedAt = latency, now
	}
	switch call.openCount--; {
	case call.isFinished:
	case response.Rejection != "":
		call.result, call.err = nil, fmt.Errorf("%w by %s: %s", ErrRejected, c.endpoint, response.Rejection)
		r.finish(call, nil)
	default:
		r.handleResult(call, response.Result, now)
	}
}

// HandleClose implements transport.Handler.
func (c *connection) HandleClose(err error) {
	if len(c.responses) > 0 {
		c.HandleIdle()
	}
	r := c.router
	r.mutex.Lock()
	defer r.unlock()
	c.timer.Stop()
	now := time.Now()
	if r.connections[c.endpoint] == c { // otherwise closeLongestIdle closed it
		delete(r.connections, c.endpoint)
		r.avoidedUntil[c.endpoint] = now.Add(avoidanceInterval)
	}
	if !c.isEstablished {
		r.dialBudget.returnToken() // no handshake completed
	}
	for _, failed := range c.open {
		if failed.call.openCount--; !failed.call.isFinished {
			failed.call.err = err
			r.advance(failed.call, now)
		}
	}
	clear(c.open)
	c.rerouteBacklog(now)
}
