// Package collector is the client's side of a verdict. It sends a certificate to
// all owners of its key, and takes the first majority of votes that agree, so no
// single verifier is on the path or is trusted. The Go client runs it, and so does
// a verifier that is asked about a key which it does not own.
//
// It is a state machine with no goroutine, clock or I/O, so package router and
// the simulator run the same code. A driver passes it events with their time,
// runs the Done functions of TakeFinished after each, and calls Tick at GetNextTick.
//
// A call takes these steps, and repeats them after a hold if it may retry:
//
//  1. Find the key's group (directory.go, lookup.go).
//  2. Wait for room in the window for that group (flow.go).
//  3. Ask the owners (attempt.go, link.go), or one coordinator (coordinated.go).
//  4. Count their votes (count.go), and repair a disagreement (repair.go).
//  5. If a majority of the owners has restarted, check it for a rollback (audit.go).
package collector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

const (
	// AttemptTimeout lets an owner use its full 1.5 s, within the promised 2 s.
	AttemptTimeout = 1700 * time.Millisecond
	// The delay before a retry doubles each time, up to maxRetryDelay.
	firstRetryDelay = 100 * time.Millisecond
	maxRetryDelay   = time.Second
)

// ErrRejected is wrapped by the error of a call that no verifier will serve.
var ErrRejected = errors.New("request rejected")

// Environment performs a collector's I/O. No method blocks or calls the collector.
type Environment interface {
	// Open starts to connect link. The driver later calls HandleConnect,
	// HandleFrame and HandleClose for it.
	Open(link *Link)
	// Send queues a frame, also before link is connected. It does not retain frame.
	Send(link *Link, frame []byte)
	// Close closes link. The collector ignores its later events.
	Close(link *Link)
}

// Config holds a collector's inputs.
type Config struct {
	Directory   *Directory
	Environment Environment
	Random      *rand.Rand
	// IsCoordinated sends each call to one owner, which asks the others.
	IsCoordinated bool
}

// Call is one certificate on its way to a verdict.
type Call struct {
	// Certificate must have passed Validate, and must not change until Done.
	Certificate *certificate.Certificate
	// Client is the identity for which a verifier asks. Each has its own windows.
	Client string
	// Stripes, if set, is the placement of the certificate's epoch.
	Stripes topology.Stripes
	// Endpoint, if set, is the one verifier to ask for the verdict.
	Endpoint string
	Deadline time.Time
	// Retries repeats the call after a hold or an error.
	Retries bool
	// IncludeReceipt counts an endorsement only if it is signed (receipt.go). Such a
	// call asks for votes also in coordinated mode, and must have no Endpoint.
	IncludeReceipt bool
	// Done gets the verdict or, at the deadline, the last hold. It gets an error
	// if no verifier answered.
	Done func(*certificate.Result, error)

	timer      timer
	attempt    *attempt // nil unless one is open
	isWaiting  bool     // in a flow's backlog, or for a lookup
	retryCount int
	isFinished bool
	result     *certificate.Result
	err        error
}

// Complete calls Done with the outcome of a finished call.
func (call *Call) Complete() { call.Done(call.result, call.err) }

// Collector holds the calls and connections of one identity.
type Collector struct {
	Config
	now      time.Time
	isClosed bool
	timers   timerHeap
	groups   map[topology.GroupID]*group
	// endpointLinks serve lookups at the seeds, and calls with an Endpoint.
	endpointLinks map[linkAddress]*Link
	lookups       lookupState
	// attempts has the open attempts, and byID indexes them.
	attempts []*attempt
	byID     map[clientwire.RequestID]*attempt
	lastID   clientwire.RequestID
	// verifiedProofs spares the calls that share a new equivocator a second check.
	verifiedProofs map[certificate.Evidence]struct{}
	finished       []*Call
	lastResultAt   time.Time
	signatureCheck *SignatureCheck

	// These are reused, so that a call allocates little more than its result.
	idleAttempts []*attempt
	coder        codec.Coder
	decoder      clientwire.Decoder
	voteRequest  clientwire.VoteRequest
	frame        []byte
}

// New returns a collector without connections.
func New(config Config) *Collector {
	return &Collector{
		Config:         config,
		groups:         make(map[topology.GroupID]*group),
		endpointLinks:  make(map[linkAddress]*Link),
		byID:           make(map[clientwire.RequestID]*attempt),
		verifiedProofs: make(map[certificate.Evidence]struct{}),
	}
}

// SetTime sets the time of the following events.
func (c *Collector) SetTime(now time.Time) { c.now = now }

func (c *Collector) isDue(deadline time.Time) bool { return !c.now.Before(deadline) }

func (c *Collector) newRequestID() clientwire.RequestID {
	c.lastID++
	return c.lastID
}

// Start begins call.
func (c *Collector) Start(call *Call) {
	call.timer.owner = call
	c.route(call)
}

// Cancel ends call as its deadline would, with cause as the error.
func (c *Collector) Cancel(call *Call, cause error) { c.finish(call, cause) }

// Close ends the open calls, and makes later ones fail. The driver closes the links.
func (c *Collector) Close() {
	c.isClosed = true
	for _, pending := range slices.Clone(c.timers) { // every open call has a timer
		if call, isCall := pending.owner.(*Call); isCall {
			c.finish(call, net.ErrClosed)
		}
	}
	for _, open := range slices.Clone(c.lookups.open) {
		c.endLookup(open, outcome{err: net.ErrClosed})
	}
}

// TakeFinished appends to calls those that have finished since it was last called.
func (c *Collector) TakeFinished(calls []*Call) []*Call {
	calls = append(calls, c.finished...)
	clear(c.finished)
	c.finished = c.finished[:0]
	return calls
}

// CountOpenAttempts returns the number of calls that wait for verifiers' replies.
func (c *Collector) CountOpenAttempts() int { return len(c.attempts) }

// route takes call to its next attempt, or to the wait that must precede it.
func (c *Collector) route(call *Call) {
	switch {
	case c.isClosed:
		c.finish(call, net.ErrClosed)
	case c.isDue(call.Deadline):
		c.finish(call, context.DeadlineExceeded)
	case call.Endpoint != "":
		c.askEndpoint(call)
	default:
		if g := c.locateGroup(call); g != nil {
			c.enterFlow(call, g.getFlow(call.Client))
		} else {
			c.awaitLookup(call)
		}
	}
}

// wait makes call wait for an event that resumes it. A call without retries waits
// no longer than an attempt would take.
func (c *Collector) wait(call *Call) {
	call.isWaiting = true
	if !call.Retries {
		call.Deadline = c.limitToAttempt(call.Deadline)
	}
	c.setTimer(&call.timer, call.Deadline)
}

func (c *Collector) limitToAttempt(deadline time.Time) time.Time {
	return getEarlier(deadline, c.now.Add(AttemptTimeout))
}

func getEarlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func (call *Call) handleTimeout(c *Collector) {
	if call.attempt != nil {
		c.handleAttemptTimeout(call.attempt)
	} else {
		c.route(call) // the retry delay or the deadline has passed
	}
}

// outcome is the end of an attempt or of a failed lookup: a result, or an error
// if no verifier gave one.
type outcome struct {
	result *certificate.Result
	err    error
}

func newHold(reason certificate.Reason) outcome {
	hold := certificate.NewHold(reason)
	return outcome{result: &hold}
}

// record keeps o for the case that call ends without a later outcome.
func (call *Call) record(o outcome) {
	if o.result != nil {
		call.result = o.result
	} else if call.err == nil || !errors.Is(o.err, context.DeadlineExceeded) { // silence explains less
		call.err = o.err
	}
}

// conclude finishes call with o, or schedules its retry.
func (c *Collector) conclude(call *Call, o outcome) {
	call.record(o)
	switch {
	case errors.Is(o.err, ErrRejected):
		call.result = nil
		c.finish(call, nil)
	case !call.Retries || o.result != nil && o.result.Verdict != certificate.VerdictHold:
		c.finish(call, nil)
	default:
		delay := firstRetryDelay
		if o.result != nil {
			delay = max(delay, o.result.RetryAfter)
		}
		c.setTimer(&call.timer, getEarlier(call.Deadline, c.now.Add(c.drawBackoff(delay, call.retryCount))))
		call.retryCount++
	}
}

// drawBackoff returns a jittered delay for the retry that follows retryCount others.
func (c *Collector) drawBackoff(firstDelay time.Duration, retryCount int) time.Duration {
	const maxDoublings = 4
	delay := min(min(firstDelay, maxRetryDelay)<<min(retryCount, maxDoublings), maxRetryDelay)
	return delay/2 + time.Duration(c.Random.Int64N(int64(delay)+1))
}

// finish ends call with its last result or, without one, with cause and its last error.
func (c *Collector) finish(call *Call, cause error) {
	if call.isFinished {
		return
	}
	call.isFinished, call.isWaiting = true, false
	c.stopTimer(&call.timer)
	if call.attempt != nil {
		c.abandonAttempt(call.attempt)
	}
	switch {
	case call.result != nil:
		call.err = nil
	case call.err == nil:
		call.err = cause
	case cause != nil && !errors.Is(call.err, cause):
		call.err = fmt.Errorf("%w; last attempt: %w", cause, call.err)
	}
	c.finished = append(c.finished, call)
}
