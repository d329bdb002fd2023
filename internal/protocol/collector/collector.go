// Package collector is the client's side of a verdict. It sends a certificate to
// all owners of its key, and takes the first majority of votes that agree, so no
// single verifier is on the path or is trusted. The Go client runs it, and so does
// a verifier that is asked about a key which it does not own.
//
// It is a state machine with no goroutine, clock or I/O, so package router and
// the simulator run the same code. A driver passes it events with their time,
// runs the Done functions of TakeFinished after each, and calls Tick at GetNextTick.
//
// A call (call.go) takes these steps, and repeats them after a hold if it may retry:
//
//  1. Find the key's group (directory.go, lookup.go).
//  2. Wait for room in the window for that group (flow.go).
//  3. Ask the owners (attempt.go, link.go, progress.go), or one coordinator (coordinated.go).
//  4. Count their votes (count.go), and repair a disagreement (repair.go).
package collector

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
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
	// IsStalled reports whether the network is known to lose the packets of link.
	IsStalled(link *Link) bool
}

// Config holds a collector's inputs.
type Config struct {
	Directory   *Directory
	Environment Environment
	Random      *rand.Rand
	// IsCoordinated sends each call to one owner, which asks the others.
	IsCoordinated bool
}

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
	attempts   []*attempt
	byID       map[clientwire.RequestID]*attempt
	requestIDs requestIDSource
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
		requestIDs:     newRequestIDSource(config.Random),
		groups:         make(map[topology.GroupID]*group),
		endpointLinks:  make(map[linkAddress]*Link),
		byID:           make(map[clientwire.RequestID]*attempt),
		verifiedProofs: make(map[certificate.Evidence]struct{}),
	}
}

// SetTime sets the time of the following events.
func (c *Collector) SetTime(now time.Time) { c.now = now }

func (c *Collector) isDue(deadline time.Time) bool { return !c.now.Before(deadline) }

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
