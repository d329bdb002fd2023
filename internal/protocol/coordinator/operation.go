package coordinator

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// operation is an admitted request.
type operation struct {
	*Request // nil once finished
	// index is the position in Coordinator.dispatched, once attempt.id is set.
	index    int
	epoch    *registry.Epoch
	key      storage.Key
	entry    admission.Entry[*operation]
	deadline time.Time
	// evidenceDeadline ends the wait for evidence to be stored. It is zero until that wait begins.
	evidenceDeadline time.Time
	// accused is epoch.Accused at the start of the signature check. The check runs off the
	// event loop, so it needs its own copy.
	accused bitset.Set
	// outsiders and unknownKeys are the results of findOutsiders. Only the former cause a second check of signatures.
	outsiders, unknownKeys clientwire.Positions
	// isInFlight is set from the start of the signature check until a majority has replied
	// or the vote is sent. A wait for registry entries or evidence also clears it.
	isInFlight bool
	// isLoading means that the operation waits for a read of the key's record, or for the relations of its epoch.
	isLoading bool
	// isUnrecorded means that the key is sealed, and that the quota allows no new record.
	isUnrecorded bool
	// treatment says whether statements are verified. isRequeued means that o has needed a second check of signatures.
	treatment  precheck.Treatment
	isRequeued bool
	// unverifiedSet is that of the key's record, for the second check. It becomes authenticSet if all of its signatures are valid.
	unverifiedSet, authenticSet record.StatementSet
	checked
	voting

	attempt attempt
	// conflicts accumulates over all attempts.
	conflicts record.Record
}

func (o *operation) isFinished() bool { return o.Request == nil }

// isForgery is false for a certificate that may be accepted, however many invalid signatures it has.
func (o *operation) isForgery() bool {
	validCount := o.statements.Members.Count()
	return admission.IsForgery(validCount, o.invalidCount) && validCount < o.epoch.Threshold
}

func (c *Coordinator) getFacts(o *operation) verdict.Facts {
	return verdict.Facts{
		Epoch:       o.epoch,
		Relations:   c.host.Registry.Signers.Resolve(o.epoch),
		Round:       o.Certificate.Round,
		Valid:       o.statements.Members,
		Conflicting: o.conflicts.GetConflicting(),
		Unlogged:    c.log.Proofs.GetUnlogged(o.epoch),
	}
}

func (c *Coordinator) dispatchBatch(operations []*operation) {
	for index, o := range operations {
		c.prefetchFollowing(operations[index+1:])
		c.dispatchOperation(o)
	}
}

// prefetchFollowing follows one pointer per call, so each operation's memory has arrived by the time that it is the first.
func (c *Coordinator) prefetchFollowing(operations []*operation) {
	if len(operations) < 4 {
		return
	}
	prefetch.Value(operations[3])
	prefetch.Value(operations[2].epoch)
	prefetch.Value(operations[2].Request)
	prefetch.Slice(operations[1].epoch.Members)
	prefetch.Slice(operations[1].statements.Signatures)
	c.host.Store.Prefetch(operations[1].key)
	next := operations[0]
	prefetch.Slice(next.vote.Signers[:cap(next.vote.Signers)])
	for index := range next.signatures.Present.All() {
		prefetch.String(next.epoch.Members[index].ID)
	}
}

// dispatchOperation continues o after its signature checks, as a vote or as a coordination.
func (c *Coordinator) dispatchOperation(o *operation) {
	if o.IsPrechecked && o.invalidCount > 0 {
		c.auditor.ReportForgery(o.Client, o.Certificate.Key)
	}
	if o.isForgery() && !o.isRequeued && c.queue.AdmitForgery(c.host.Now, &o.entry) != admission.Serve {
		c.shed(o, admission.HoldForgery)
		return
	}
	if o.outsiders == 0 {
		if o.outsiders, o.unknownKeys = c.findOutsiders(o); o.outsiders != 0 {
			c.requeueOperation(o)
			return
		}
	}
	o.index, c.dispatched = len(c.dispatched), append(c.dispatched, o)
	c.beginOperation(o)
}

func (c *Coordinator) beginOperation(o *operation) {
	switch {
	case c.awaitRelations(o, (*Coordinator).beginOperation):
	case o.VoteResponder != nil:
		c.beginVoting(o)
	case c.needsQuota(o):
		o.attempt.id = c.host.NewRequestID()
		c.loadRecordLater(o, c.startWithinQuota)
	default:
		c.startAttempt(o)
	}
}

// revisitOperation advances o after a tick or a new registry entry, and applies its timeouts.
func (c *Coordinator) revisitOperation(o *operation) {
	switch {
	case o.isLoading:
	case o.VoteResponder != nil:
		c.advanceVote(o)
	default:
		c.decide(o)
	}
	switch {
	case o.isFinished():
	case c.host.IsDue(o.deadline) || c.host.Err() != nil:
		o.IsKeySpecific = o.stage == stageEvidence || o.stage == stageSeal || !o.attempt.markDeadline.IsZero()
		c.hold(o, certificate.ReasonNoMajority)
	case o.VoteResponder == nil && !o.isLoading && c.host.IsDue(o.attempt.nextSend):
		c.sendAttempt(o)
	}
}

func (c *Coordinator) finish(o *operation, result *certificate.Result) {
	c.queue.RecordReason(c.host.Now, &o.entry, result.Reason)
	c.releaseOperation(o)
	o.Responder.Respond(result)
	c.recycleOperation(o)
}

func (c *Coordinator) hold(o *operation, reason certificate.Reason) {
	c.finish(o, c.results.buildHold(reason))
}

// releaseOperation removes o from the queue and the indexes. It must run
// before o is answered, because it computes the load that the answer reports.
func (c *Coordinator) releaseOperation(o *operation) {
	c.removeDispatched(o)
	o.Load = o.entry.Load
	c.queue.Release(&o.entry)
}

func (c *Coordinator) removeDispatched(o *operation) {
	c.checker.clearInFlight(o)
	if o.attempt.id != 0 {
		delete(c.byRequestID, o.attempt.id)
		if last := popLast(&c.dispatched); last != o {
			last.index, c.dispatched[o.index] = o.index, last
		}
	}
}

// recycleOperation keeps the memory of an answered operation for a later request.
func (c *Coordinator) recycleOperation(o *operation) {
	signatures, signers := o.statements.Signatures, o.vote.Signers
	*o = operation{}
	o.statements.Signatures, o.vote.Signers = signatures, signers
	c.idle.Add(o)
}

// loadRecordLater passes the operation's record to resume, unless the operation
// times out first. The operation must have an attempt ID.
func (c *Coordinator) loadRecordLater(o *operation, resume func(*operation, *record.Stored)) {
	id, start := o.attempt.id, c.host.Now
	o.isLoading = true
	isQueued := c.replica.Records.LoadStoredLater(o.key, func(stored *record.Stored) {
		if o.attempt.id == id {
			o.entry.Load.QueueTime += c.host.Now.Sub(start)
			o.isLoading = false
			resume(o, stored)
		}
	})
	if !isQueued {
		c.hold(o, certificate.ReasonOverloaded)
	}
}

// awaitRelations reports whether the relations of o's epoch need a long traversal. It then calls resume after that, unless o ends first.
func (c *Coordinator) awaitRelations(o *operation, resume func(*Coordinator, *operation)) (isWaiting bool) {
	if c.replica.Resolver.IsResolved(o.epoch) {
		return false
	}
	if o.attempt.id == 0 {
		o.attempt.id = c.host.NewRequestID()
	}
	id := o.attempt.id
	o.isLoading = true
	c.checker.clearInFlight(o)
	isQueued := c.replica.Resolver.ResolveLater(o.epoch, func() {
		if o.attempt.id == id {
			o.isLoading = false
			resume(c, o)
		}
	})
	if !isQueued {
		c.hold(o, certificate.ReasonOverloaded)
	}
	return true
}

func (c *Coordinator) revisitOperations() {
	// Backwards, because finishing an operation moves the last one to its index.
	for _, o := range slices.Backward(c.dispatched) {
		c.revisitOperation(o)
	}
}

func popLast[T any](values *[]T) T {
	last := (*values)[len(*values)-1]
	*values = slices.Delete(*values, len(*values)-1, len(*values))
	return last
}
