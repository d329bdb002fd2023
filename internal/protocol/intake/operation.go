package intake

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Handler decides one request. Its methods run on the event loop.
type Handler interface {
	// Start runs once, after the signature checks.
	Start()
	// Advance runs after each tick and each new registry entry, except during LoadRecordLater.
	Advance()
	// Recycle is the last call, after any answer, also if Start never ran. The Operation may then be admitted again.
	Recycle()
}

// Operation is the state of one request from Admit to its answer. A Handler embeds it, and
// ends it with Hold, or with Release, its own answer and Close.
type Operation struct {
	*Request // nil once closed
	Epoch    *registry.Epoch
	// Conflicts has the conflicts on the key that the handler has learned.
	Conflicts record.Record
	// MustRedirect, if it is set before Admit, makes even an owner of the key redirect the request.
	MustRedirect bool
	checked

	handler Handler
	// generation counts the requests that this memory has served.
	generation uint64
	permit     permit
	deadline   time.Time
	next       *Operation
	// index is the position in Intake.dispatched, if isDispatched is set.
	index int
	// accused is Epoch.Accused at the start of the signature check. The check runs off the
	// event loop, so it needs its own copy.
	accused bitset.Set
	// isInFlight is set from the start of the signature check until EndFlight.
	isInFlight, isDispatched, isLoading bool
}

// GetKey returns the key of the certificate's record.
func (o *Operation) GetKey() storage.Key { return o.permit.key }

// GetGeneration returns a number that changes when o is closed. Work that can outlast the
// request keeps it, to notice that o has timed out and may serve another.
func (o *Operation) GetGeneration() uint64 { return o.generation }

// Close ends o after its answer. It keeps the memory of the statements for a later request.
func (o *Operation) Close() {
	handler, signatures := o.handler, o.Statements.Signatures
	*o = Operation{generation: o.generation + 1}
	o.Statements.Signatures = signatures
	handler.Recycle()
}

func (i *Intake) dispatchOperation(o *Operation) {
	o.index, o.isDispatched, i.dispatched = len(i.dispatched), true, append(i.dispatched, o)
	o.handler.Start()
}

func (i *Intake) revisitOperations() {
	// Backwards, because releasing an operation moves the last one to its index.
	for _, o := range slices.Backward(i.dispatched) {
		if !o.isLoading {
			o.handler.Advance()
		}
		if o.isDispatched && i.host.IsDue(o.deadline) {
			i.Hold(o, certificate.ReasonNoMajority)
		}
	}
}

// EndFlight notes that o now waits for something other than processors, disks and the network,
// so that later requests do not wait for it to fill a batch.
func (i *Intake) EndFlight(o *Operation) {
	if o.isInFlight {
		o.isInFlight = false
		i.inFlightCount--
	}
}

// SampleLatency adds the age of o to the adaptive limit, unless EndFlight has run: other
// waits do not depend on the load.
func (i *Intake) SampleLatency(o *Operation) {
	if o.isInFlight && !o.permit.isRepeat {
		i.policy.RecordLatency(o.getAge(i.host.Now()))
	}
}

// Release returns the permit of o. It must run before o is answered, because it
// computes the load that the answer reports.
func (i *Intake) Release(o *Operation) {
	i.EndFlight(o)
	if o.isDispatched {
		if last := popLast(&i.dispatched); last != o {
			last.index, i.dispatched[o.index] = o.index, last
		}
	}
	o.IsCongested = o.IsCongested || o.permit.client.account.IsOverWindow()
	i.queue.release(o.permit)
}

// Hold ends o without a decision.
func (i *Intake) Hold(o *Operation, reason certificate.Reason) {
	i.Release(o)
	i.respondWithHold(o, reason)
}

// respondWithHold ends an operation that has no permit.
func (i *Intake) respondWithHold(o *Operation, reason certificate.Reason) {
	i.hold = certificate.NewHold(reason)
	o.Responder.Respond(&i.hold)
	o.Close()
}

// LoadRecordLater passes the record of o's key to resume, unless o is held first.
func (i *Intake) LoadRecordLater(o *Operation, resume func(*record.Record)) {
	generation := o.generation
	o.isLoading = true
	isQueued := i.replica.LoadRecordLater(o.permit.key, func(stored *record.Record) {
		if o.generation == generation {
			o.isLoading = false
			resume(stored)
		}
	})
	if !isQueued {
		i.Hold(o, certificate.ReasonOverloaded)
	}
}

func popLast[T any](values *[]T) T {
	last := (*values)[len(*values)-1]
	*values = slices.Delete(*values, len(*values)-1, len(*values))
	return last
}
