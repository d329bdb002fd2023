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
//  1. Find the key's group (packages directory and lookup).
//  2. Wait for room in the window for that group (package flow).
//  3. Ask the owners (voting.go, optional.go, stall.go) or one coordinator (coordinated.go), on the links of package linkpool.
//  4. Count their votes, and repair a disagreement (package tally).
//  5. If a majority of the owners has restarted, check it for a rollback (package audit, audit.go, recheck.go).
//
// Each of those packages owns its state. This one has the calls and their attempts.
package collector

import (
	"net"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/lookup"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/tally"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// The drivers need only these names of the collector's components.
type (
	Config      = linkpool.Config
	Environment = linkpool.Environment
	Link        = linkpool.Link
	Directory   = directory.Directory
	GroupSize   = directory.GroupSize
)

// AttemptTimeout bounds one try for a verdict.
const AttemptTimeout = timing.AttemptTimeout

// ErrRejected is wrapped by the error of a call that no verifier will serve.
var ErrRejected = outcome.ErrRejected

// NewDirectory is directory.New.
func NewDirectory(seeds []string, certifiedReplicas int) *Directory {
	return directory.New(seeds, certifiedReplicas)
}

// Collector holds the calls of one identity, and takes each through its steps.
type Collector struct {
	Config
	clock          timing.Clock
	isClosed       bool
	links          *linkpool.Pool
	lookups        *lookup.Resolver[*Call]
	groups         map[topology.GroupID]*group
	attempts       attemptTable
	abandoned      *flow.AbandonedAttempts
	proofs         tally.ProofCache
	finished       []*Call
	lastResultAt   time.Time
	signatureCheck *SignatureCheck

	// These are reused, so that a call allocates little more than its result.
	coder       codec.Coder
	decoder     clientwire.Decoder
	voteRequest clientwire.VoteRequest
	frame       []byte
}

// New returns a collector without connections.
func New(config Config) *Collector {
	c := &Collector{
		Config: config,
		groups: make(map[topology.GroupID]*group),
	}
	c.abandoned = flow.NewAbandonedAttempts(&c.clock)
	c.links = linkpool.New(&c.Config, &c.clock)
	c.lookups = lookup.NewResolver(c.links, &c.clock, c.resumeAfterLookup)
	return c
}

// SetTime sets the time of the following events.
func (c *Collector) SetTime(now time.Time) { c.clock.SetTime(now) }

// GetNextTick returns when Tick must run, or false if nothing waits.
func (c *Collector) GetNextTick() (time.Time, bool) { return c.clock.GetNextTick() }

// Tick handles the timeouts that are due.
func (c *Collector) Tick() { c.clock.Tick() }

// Refresh reads the addresses and the placements that are not entirely sealed. It calls done once, during an event.
func (c *Collector) Refresh(done func(error)) { c.lookups.Refresh(done) }

// CheckDescriptorLimit returns an error if DescriptorLimit is too low to reach every known group.
func (c *Collector) CheckDescriptorLimit() error { return c.links.CheckDescriptorLimit() }

// Start begins call.
func (c *Collector) Start(call *Call) {
	call.collector, call.timer.Handler = c, (*callHandle)(call)
	c.route(call)
}

// Cancel ends call as its deadline would, with cause as the error.
func (c *Collector) Cancel(call *Call, cause error) { c.finish(call, cause) }

// Close ends the open calls, and makes later ones fail. The driver closes the links.
func (c *Collector) Close() {
	c.isClosed = true
	c.links.Close()
	for _, handler := range c.clock.ListHandlers() { // every open call has a timer
		if call, isCall := handler.(*callHandle); isCall {
			c.finish((*Call)(call), net.ErrClosed)
		}
	}
	c.lookups.Close()
}

// TakeFinished appends to calls those that have finished since it was last called.
func (c *Collector) TakeFinished(calls []*Call) []*Call {
	calls = append(calls, c.finished...)
	clear(c.finished)
	c.finished = reuse.ShrinkSlice(c.finished[:0])
	return calls
}

// CountOpenAttempts returns the number of calls that wait for verifiers' replies.
func (c *Collector) CountOpenAttempts() int { return len(c.attempts.open) }

// IsDraining reports whether closing now could keep a decided certificate from an
// owner that did not vote in time, typically because its handshake is still running.
// Such an owner would lack the key until anti-entropy, and might endorse a second digest
// meanwhile. That is safe, but refusals would list that digest as possibly accepted.
func (c *Collector) IsDraining() bool {
	return !c.clock.IsDue(c.lastResultAt.Add(maxDrainTime)) && c.links.HasOpenVoteRequests()
}
