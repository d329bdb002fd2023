// Package coordinator is a verifier's request path. A certificate passes admission
// (queue.go) and has its signatures checked (check.go). The verifier then either
// gives its own vote as one owner (vote.go), or coordinates: it merges the
// certificate at a majority of the owners, whose replies decide it (decide.go).
package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// RequestTimeout is the time after which an undecided request is held.
const RequestTimeout = 1500 * time.Millisecond

var errTooManyLookups = fmt.Errorf("%w: too many requests already wait for an unknown committee epoch", host.ErrUnavailable)

// Request is one certificate to decide.
type Request struct {
	// Certificate must have passed Validate.
	Certificate certificate.Certificate
	// Client is the identity of the payment service.
	Client    string
	Responder Responder
	// Voter, if set, asks for this owner's vote and not for a verdict. Responder then
	// gets only holds. Repair belongs to such a request.
	Voter  Voter
	Repair clientwire.Repair
	// AttemptID is the same at all owners that are asked for one vote.
	AttemptID uint64
	// IncludeReceipt has the owner sign its vote. A receipt needs a majority of such
	// votes, so a request for a verdict is redirected.
	IncludeReceipt bool
	// WaitTime is the part of RequestTimeout that passed before Verify.
	WaitTime time.Duration
	// IsOverClientLimit is set before a hold that any request of this client
	// would get, so its connection can be slowed at no cost to other keys.
	IsOverClientLimit bool
	// IsCongested is set before any other result if the client should keep fewer
	// requests open.
	IsCongested bool
}

// GetLoad returns what the answer tells a client about its share of the verifier.
func (r *Request) GetLoad() clientwire.Load {
	switch {
	case r.IsOverClientLimit:
		return clientwire.LoadShed
	case r.IsCongested:
		return clientwire.LoadCongested
	}
	return clientwire.LoadNormal
}

// Responder receives exactly one call per request, on the event loop. It must
// not block.
type Responder interface {
	// Respond delivers a result that is valid only during the call.
	Respond(result *certificate.Result)
	// Redirect reports that this node is not an active owner of the key, which belongs
	// to group, or that the verdict needs a receipt. The request arrived at arrival.
	Redirect(group topology.GroupID, arrival time.Time)
}

// SignatureVerifier checks batches of signatures. It is called off the event
// loop, from several goroutines.
type SignatureVerifier interface {
	VerifyBatch(checks []signature.Check)
}

// Config holds a coordinator's inputs.
type Config struct {
	// Policy outlives the coordinator. If it is nil, the coordinator creates its own.
	Policy     *admission.Policy
	Signatures SignatureVerifier
	// Signer signs the votes for receipts.
	Signer attestation.Signer
	// WorkerCount bounds the batches of signatures that are checked at once.
	WorkerCount int
}

// Coordinator is the state machine of the request path.
type Coordinator struct {
	Config
	host    *host.Host
	log     *registrylog.Log
	replica *replica.Replica

	queue         requestQueue
	quota         quota
	inFlightCount int
	batches       []*batch // idle ones, one per free worker
	// merging has the operations whose signatures are checked.
	merging     []*operation
	byRequestID map[wire.RequestID]*operation
	// unsyncedVotes is ordered by position.
	unsyncedVotes []unsyncedVote
	signing       signingQueue
	nextAnnounce  time.Time
	reads         []*read
	flushedSize   uint64

	// These are reused, so that a request allocates nothing.
	idle     reuse.FreeList[operation]
	answered []*operation
	merge    wire.Merge
	coder    codec.Coder
	result   certificate.Result
}

// New returns a coordinator for the keys of owner's group.
func New(h *host.Host, log *registrylog.Log, owner *replica.Replica, config Config) *Coordinator {
	if config.Policy == nil {
		config.Policy = admission.NewPolicy(admission.Config{ThreadCount: config.WorkerCount})
	}
	config.Policy.ReleaseAll(admission.Lookups) // those of a coordinator that failed
	c := &Coordinator{
		Config: config, host: h, log: log, replica: owner,
		queue:       newRequestQueue(config.Policy),
		quota:       make(quota),
		byRequestID: make(map[wire.RequestID]*operation),
	}
	for range config.WorkerCount {
		c.batches = append(c.batches, c.newBatch())
	}
	return c
}

func (c *Coordinator) buildHold(reason certificate.Reason) *certificate.Result {
	signers := c.result.Signers[:0]
	c.result = certificate.NewHold(reason)
	c.result.Signers = signers
	return &c.result
}

// Verify starts to decide request.
func (c *Coordinator) Verify(request *Request) {
	arrival, sender := c.host.Now.Add(-request.WaitTime), c.queue.getClient(request.Client)
	sender.account.RecordActivity(c.host.Now)
	if epoch := c.host.Registry.FindEpoch(request.Certificate.Committee, request.Certificate.Epoch); epoch != nil {
		c.admit(request, sender, epoch, arrival)
		return
	}
	c.FindEpoch(sender.account, request.Certificate.Key, RequestTimeout-request.WaitTime, func(epoch *registry.Epoch, failure certificate.Reason) {
		if epoch != nil {
			c.admit(request, sender, epoch, arrival)
		} else {
			request.Responder.Respond(c.buildHold(failure))
		}
	})
}

// FindEpoch calls done with key's committee epoch, or with nil and the reason for
// a hold. It reports an unknown epoch only after a majority read of the registry log.
func (c *Coordinator) FindEpoch(account *admission.Account, key certificate.Key, timeout time.Duration, done func(*registry.Epoch, certificate.Reason)) {
	if epoch := c.host.Registry.FindEpoch(key.Committee, key.Epoch); epoch != nil {
		done(epoch, 0)
		return
	}
	c.syncEpoch(account, key, timeout, func(epoch *registry.Epoch, err error) {
		switch {
		case errors.Is(err, errTooManyLookups):
			done(epoch, certificate.ReasonOverloaded)
		case err != nil:
			// The epoch may be registered, so the client should try another verifier.
			done(epoch, certificate.ReasonNoMajority)
		default:
			done(epoch, certificate.ReasonUnknownCommittee)
		}
	})
}

// syncEpoch looks up key's committee epoch after a majority read of the log.
func (c *Coordinator) syncEpoch(account *admission.Account, key certificate.Key, timeout time.Duration, done func(*registry.Epoch, error)) {
	if !account.Acquire(admission.Lookups, 1) {
		account.ChargeAlways(c.host.Now, admission.CostShed)
		done(nil, errTooManyLookups)
		return
	}
	c.log.SyncWithTimeout(timeout, func(err error) {
		account.Release(admission.Lookups, 1)
		done(c.host.Registry.FindEpoch(key.Committee, key.Epoch), err)
	})
}

func (c *Coordinator) admit(request *Request, sender *client, epoch *registry.Epoch, arrival time.Time) {
	if c.log.GetSplitView() != nil {
		request.Responder.Respond(c.buildHold(certificate.ReasonNoMajority))
		return
	}
	needsAllVotes := request.IncludeReceipt && request.Voter == nil
	if group := epoch.Stripes.Locate(request.Certificate.Key); group != c.host.Group || !c.replica.IsServing() || needsAllVotes {
		sender.account.Charge(c.host.Now, admission.CostReply)
		request.Responder.Redirect(group, arrival)
		return
	}
	key := storage.Key{Space: epoch.ID, Round: request.Certificate.Round}
	priority := request.computePriority(c.host.Now)
	permit, exceeded := c.queue.acquire(key, sender, priority)
	if exceeded != limitNone {
		c.shedRequest(request, sender.account, exceeded)
		return
	}
	o := c.idle.Take()
	o.Request, o.epoch, o.permit, o.priority, o.deadline = request, epoch, permit, priority, arrival.Add(RequestTimeout)
	c.queue.enqueue(o)
}

func popLast[T any](values *[]T) T {
	last := (*values)[len(*values)-1]
	*values = slices.Delete(*values, len(*values)-1, len(*values))
	return last
}

func (c *Coordinator) clearInFlight(o *operation) {
	if o.isInFlight {
		o.isInFlight = false
		c.inFlightCount--
	}
}

func (c *Coordinator) finish(o *operation, result *certificate.Result) {
	c.releaseOperation(o)
	o.Responder.Respond(result)
	c.recycleOperation(o)
}

// releaseOperation precedes the operation's answer, and recycleOperation follows it.
func (c *Coordinator) releaseOperation(o *operation) {
	c.clearInFlight(o)
	if o.attempt.id != 0 {
		delete(c.byRequestID, o.attempt.id)
		if last := popLast(&c.merging); last != o {
			last.index, c.merging[o.index] = o.index, last
		}
	}
	o.IsCongested = o.permit.isCongested()
	c.queue.release(o.permit)
}

func (c *Coordinator) recycleOperation(o *operation) {
	signatures, signers := o.statements.Signatures, o.vote.Signers
	*o = operation{}
	o.statements.Signatures, o.vote.Signers = signatures, signers
	c.idle.Add(o)
}

// sampleLatency tells admission how long an operation took that waited only for
// processors, disks and the network.
func (c *Coordinator) sampleLatency(o *operation) {
	if o.isInFlight && !o.permit.isRepeat {
		c.queue.capacity.addSample(o.getAge(c.host.Now), c.queue.openCount)
	}
}

// loadRecordLater passes the operation's record to resume, unless the operation
// times out first. The operation must have an attempt ID.
func (c *Coordinator) loadRecordLater(o *operation, resume func(*operation, *record.Record)) {
	id := o.attempt.id
	o.isLoading = true
	isQueued := c.replica.LoadRecordLater(o.permit.key, func(stored *record.Record) {
		if o.attempt.id == id {
			o.isLoading = false
			resume(o, stored)
		}
	})
	if !isQueued {
		c.finish(o, c.buildHold(certificate.ReasonOverloaded))
	}
}

// Handle processes a reply to a merge or a read. Another coordinator's merge only
// tells the policy that its client depends on this node.
func (c *Coordinator) Handle(from host.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Merge:
		c.queue.getClient(m.Client).account.RecordActivity(c.host.Now)
	case *wire.MergeReply:
		c.handleMergeReply(from, m)
	case *wire.ReadReply:
		c.handleReadReply(from, m)
	}
}

// Flush acts on everything that changed in a batch of events.
func (c *Coordinator) Flush() {
	if size := c.host.Registry.Size(); size != c.flushedSize {
		c.flushedSize = size
		c.revisitMerges()
	}
	c.sendDurableVotes()
	c.startSigning()
	c.startChecks()
}

// Tick handles timeouts.
func (c *Coordinator) Tick() {
	c.queue.adjustLimits(c.host.Now)
	c.revisitMerges()
	c.revisitReads()
	c.idle.TrimIfDue(c.host.Now)
}

func (c *Coordinator) revisitMerges() {
	// Backwards, because finishing an operation moves the last one to its index.
	for _, o := range slices.Backward(c.merging) {
		c.revisitMerge(o)
	}
}

// HasOpenRequests reports whether an admitted request is still unanswered.
func (c *Coordinator) HasOpenRequests() bool { return c.queue.openCount > 0 }

// IsBusy reports whether a short timeout is running.
func (c *Coordinator) IsBusy() bool { return len(c.merging) > 0 || len(c.reads) > 0 }
