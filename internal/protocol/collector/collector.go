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
//  2. Wait for room in the window for that group, and in that of a congested path (package flow, path.go).
//  3. Ask the owners (attempt.go, progress.go), or one coordinator (coordinated.go), on the links of package linkpool.
//  4. Count their votes (count.go), and repair a disagreement (repair.go).
package collector

import (
	"math/rand/v2"
	"net"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/flow"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/lookup"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// Config holds a collector's inputs.
type Config struct {
	Directory   *Directory
	Environment Environment
	Random      *rand.Rand
	// IsCoordinated sends each call to one owner, which asks the others.
	IsCoordinated bool
	// RemembersAcceptances replaces the acceptance of a second digest for a recent key by a hold with ReasonRollbackDetected.
	RemembersAcceptances bool
}

// Collector holds the calls of one identity.
type Collector struct {
	Config
	clock          *timing.Clock
	pool           *linkpool.Pool
	flows          *flow.Controller
	path           *flow.PathWindow
	lookups        *lookup.Resolver
	attempts       attemptTable
	requestIDs     requestIDSource
	proofs         proofCache
	acceptances    recentAcceptances
	isClosed       bool
	finished       []*Call
	lastResultAt   time.Time
	signatureCheck *SignatureCheck
	// isCongested means that the latest first vote of an attempt was late.
	isCongested bool

	// These are reused, so that a call allocates little more than its result.
	coder       codec.Coder
	decoder     clientwire.Decoder
	voteRequest clientwire.VoteRequest
	frame       []byte
}

// New returns a collector without connections.
func New(config Config) *Collector {
	c := &Collector{Config: config, clock: new(timing.Clock), requestIDs: newRequestIDSource(config.Random), proofs: make(proofCache)}
	c.attempts.byID = make(map[clientwire.RequestID]*attempt)
	c.pool = linkpool.New(c.clock, config.Directory, config.Environment, config.Random)
	c.flows = flow.NewController(c.clock, config.Random, c.pool)
	c.path = flow.NewPathWindow(c.clock)
	c.lookups = lookup.NewResolver(lookup.Config{
		Clock: c.clock, Directory: config.Directory, Pool: c.pool, Random: config.Random,
		IssueID: c.requestIDs.issueID, HandleAddresses: c.applyNewerAddresses,
	})
	return c
}

// SetTime sets the time of the following events.
func (c *Collector) SetTime(now time.Time) { c.clock.SetTime(now) }

// GetNextTick returns when Tick must run, or false if nothing waits.
func (c *Collector) GetNextTick() (time.Time, bool) { return c.clock.GetNextTick() }

// Tick handles the timeouts that are due.
func (c *Collector) Tick() { c.clock.Tick() }

// Refresh reads the addresses and the placements that are not entirely sealed. It
// calls done once, during an event.
func (c *Collector) Refresh(done func(error)) { c.lookups.Refresh(done) }

// RefreshIfStale keeps the directory current while no calls arrive.
func (c *Collector) RefreshIfStale() { c.lookups.RefreshIfStale() }

// Connect opens the links that a call for a key of the group would use, and
// returns them. The group must be one of Directory.ListGroups.
func (c *Collector) Connect(id topology.GroupID) []*Link {
	return c.pool.GetOrAddGroup(id, c.Directory.GetLayout()).Connect(c.IsCoordinated)
}

// CloseIdleLink frees a file descriptor for another connection of the process, if any link is idle.
func (c *Collector) CloseIdleLink() { c.pool.CloseIdleLink() }

// Start begins call.
func (c *Collector) Start(call *Call) {
	call.collector, call.timer.Handler = c, (*pendingCall)(call)
	c.route(call)
}

// Cancel ends call as its deadline would, with cause as the error.
func (c *Collector) Cancel(call *Call, cause error) { c.finish(call, cause) }

// Close ends the open calls, and makes later ones fail. The driver closes the links.
func (c *Collector) Close() {
	c.isClosed = true
	for _, handler := range c.clock.ListHandlers() { // every open call has a timer
		if call, isCall := handler.(*pendingCall); isCall {
			c.finish((*Call)(call), net.ErrClosed)
		}
	}
	c.lookups.Close()
}

// TakeFinished appends to calls those that have finished since it was last called.
func (c *Collector) TakeFinished(calls []*Call) []*Call {
	calls = append(calls, c.finished...)
	clear(c.finished)
	c.finished = c.finished[:0]
	return calls
}

// CountOpenAttempts returns the number of calls that wait for verifiers' replies.
func (c *Collector) CountOpenAttempts() int { return len(c.attempts.open) }

// IsDraining reports whether closing now could keep a decided certificate from an
// owner that did not vote in time, typically because its handshake is still running.
// Such an owner would lack the key until anti-entropy, and might endorse a second digest
// meanwhile. That is safe, but refusals would list that digest as possibly accepted.
func (c *Collector) IsDraining() bool {
	return !c.clock.IsDue(c.lastResultAt.Add(maxDrainTime)) && c.pool.HasOpenVoteRequests()
}
