// Package intake holds a certificate from its arrival at a verifier until its answer. It does
// the steps that direct votes (package voter) and coordination (package coordinator) share:
//
//  1. Admit finds the committee epoch, and checks that this node owns the key (admit.go).
//  2. The request waits in its client's queue (queue.go), unless it is shed (shed.go).
//  3. Its signatures are checked in a batch (check.go).
//  4. Its Handler decides it, or it is held at its deadline (operation.go).
package intake

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// SignatureVerifier checks batches of signatures. It is called off the event
// loop, from several goroutines.
type SignatureVerifier interface {
	VerifyBatch(checks []signature.Check)
}

// Config holds an intake's inputs.
type Config struct {
	// Policy outlives the intake. If it is nil, the intake creates its own.
	Policy     *admission.Policy
	Signatures SignatureVerifier
	// WorkerCount bounds the batches of signatures that are checked at once.
	WorkerCount int
}

// Intake owns the open requests of one start of a verifier.
type Intake struct {
	policy     *admission.Policy
	signatures SignatureVerifier
	host       *host.Host
	log        *registrylog.Log
	replica    *replica.Replica

	queue         requestQueue
	quota         quota
	inFlightCount int
	batches       []*batch // idle ones, one per free worker
	// backlogStart is when requests began to wait for a worker, or zero. A wait for a fuller batch does not count.
	backlogStart time.Time
	// dispatched has the operations that have passed their signature checks and are not answered yet.
	dispatched []*Operation
	// revisitedSize is the size of the registry log that their handlers have seen.
	revisitedSize uint64
	// hold is reused, so that a hold allocates nothing.
	hold certificate.Result
}

// New returns an intake for the keys of owner's group.
func New(h *host.Host, log *registrylog.Log, owner *replica.Replica, config Config) *Intake {
	if config.Policy == nil {
		config.Policy = admission.NewPolicy(admission.Config{ThreadCount: config.WorkerCount})
	}
	i := &Intake{
		policy: config.Policy, signatures: config.Signatures, host: h, log: log, replica: owner,
		queue: newRequestQueue(config.Policy), quota: make(quota),
	}
	for range config.WorkerCount {
		i.batches = append(i.batches, i.newBatch())
	}
	return i
}

// GetPolicy returns the policy that admits the requests.
func (i *Intake) GetPolicy() *admission.Policy { return i.policy }

// RecordActivity marks client as active, so that the admission policy protects it
// although it uses this node only through another.
func (i *Intake) RecordActivity(client string) {
	i.queue.getOrAddClient(client).account.RecordActivity(i.host.Now())
}

// ApplyRegistryChanges advances the dispatched operations if the registry log has grown.
func (i *Intake) ApplyRegistryChanges() {
	if size := i.host.GetRegistry().Size(); size != i.revisitedSize {
		i.revisitedSize = size
		i.revisitOperations()
	}
}

// Tick handles timeouts.
func (i *Intake) Tick() {
	i.policy.AdjustLimit(i.host.Now())
	i.revisitOperations()
}

// HasOpenRequests reports whether an admitted request is still unanswered.
func (i *Intake) HasOpenRequests() bool { return i.queue.openCount > 0 }

// IsBusy reports whether a resend or a deadline is pending, so that Tick must run more often.
func (i *Intake) IsBusy() bool { return len(i.dispatched) > 0 }
