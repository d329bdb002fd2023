// Package prechecker checks a certificate's signatures in the client, so that its owners need not.
//
// It checks only certificates whose keys nearly all have a table. That takes about as long as an owner's check, so it
// adds no latency. Any other certificate is left to the owners, and its tables are built meanwhile.
// journal/decisions/client-prechecks.md compares this with other designs.
package prechecker

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
)

const (
	// tableBytes has room for about 20,000 signers. On Linux, only the tables that were built take memory.
	tableBytes = 32 << 20
	// maxMissingTableCount is the number of lanes of an AVX2 register. Those tables take less time than the rest of the check.
	maxMissingTableCount = 4
	// threadsPerBuilder gives table building at most a quarter of the threads, and at least one.
	threadsPerBuilder = 4
	// maxBatchSize bounds the calls that wait for one another in a worker.
	maxBatchSize = 8
	// Once workers run on half of the threads, another starts only for queuedPerWorker calls per running one. One certificate
	// fills the vector lanes poorly, and pays for an inversion that a batch shares. With more idle threads, the wait costs more than that.
	queuedPerWorker = 2
	// maxQueuedPerThread bounds the wait for a worker to tens of milliseconds. Further certificates are left to the
	// owners, which costs the mesh six checks each. So the queue has room for the calls that a stall of the process has delayed.
	maxQueuedPerThread = 512
)

// Shared is the Checker of all clients of the process, because they share its CPUs and memory.
var Shared = New(tableBytes)

// Checker is safe for concurrent use. It has goroutines only while it has work.
type Checker struct {
	// verifier is nil until a builder has called getVerifier, whose first call takes milliseconds.
	verifier     atomic.Pointer[batch.Verifier]
	getVerifier  func() *batch.Verifier
	builderCount atomic.Int32
	idleBuffers  sync.Pool

	mutex       sync.Mutex
	queue       []request
	workerCount int
}

type request struct {
	call  *collector.Call
	mesh  string
	start func(*collector.Call)
}

// buffers is the reusable memory of one batch.
type buffers struct {
	checks   []signature.Check
	messages []byte
}

// New returns a Checker whose tables take at most cacheBytes.
func New(cacheBytes int) *Checker {
	return &Checker{
		getVerifier: sync.OnceValue(func() *batch.Verifier { return batch.NewVerifier(cacheBytes) }),
		idleBuffers: sync.Pool{New: func() any { return new(buffers) }},
	}
}

// Check sets the PrecheckedMesh of call, which has not started, if it finds every signature valid for mesh.
func (c *Checker) Check(call *collector.Call, mesh string) {
	if c.lookUpTables(call.Certificate) {
		c.checkBatch([]request{{call: call, mesh: mesh}})
	}
}

// CheckLater is Check without blocking. It then calls start, possibly on another goroutine.
func (c *Checker) CheckLater(call *collector.Call, mesh string, start func(*collector.Call)) {
	if !c.lookUpTables(call.Certificate) || !c.enqueue(request{call, mesh, start}) {
		start(call)
	}
}

// lookUpTables reports whether enough keys of signed have a table. Otherwise it starts to build the others, if a builder is free.
func (c *Checker) lookUpTables(signed *certificate.Certificate) (hasEnough bool) {
	var buffer [certificate.MaxSignatures]*[32]byte
	publicKeys := buffer[:len(signed.Signatures)]
	for index := range publicKeys {
		publicKeys[index] = (*[32]byte)(&signed.Signatures[index].PublicKey)
	}
	if verifier := c.verifier.Load(); verifier != nil && verifier.CountMissingTables(publicKeys) <= maxMissingTableCount {
		return true
	}
	if int(c.builderCount.Add(1)) > max(runtime.GOMAXPROCS(0)/threadsPerBuilder, 1) {
		c.builderCount.Add(-1)
		return false
	}
	copies := make([][32]byte, len(publicKeys)) // The caller may reuse signed once its call is done.
	for index, publicKey := range publicKeys {
		copies[index] = *publicKey
	}
	go func() {
		defer c.builderCount.Add(-1)
		c.verifier.Store(c.getVerifier())
		c.getVerifier().AdmitKeys(copies)
	}()
	return false
}

func (c *Checker) enqueue(added request) (isQueued bool) {
	threadCount := runtime.GOMAXPROCS(0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) >= maxQueuedPerThread*threadCount {
		return false
	}
	c.queue = append(c.queue, added)
	if c.workerCount < threadCount && (2*c.workerCount < threadCount || len(c.queue) >= queuedPerWorker*c.workerCount) {
		c.workerCount++
		go c.runWorker()
	}
	return true
}

func (c *Checker) runWorker() {
	var buffer [maxBatchSize]request
	for taken := c.dequeue(buffer[:]); len(taken) > 0; taken = c.dequeue(buffer[:]) {
		c.checkBatch(taken)
		for _, checked := range taken {
			checked.start(checked.call)
		}
	}
}

// dequeue moves the oldest requests to buffer. If there is none, the calling worker must end.
func (c *Checker) dequeue(buffer []request) []request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := copy(buffer, c.queue)
	switch clear(c.queue[:count]); count {
	case 0:
		c.workerCount--
	case len(c.queue):
		c.queue = c.queue[:0]
	default:
		c.queue = c.queue[count:]
	}
	return buffer[:count]
}

func (c *Checker) checkBatch(requests []request) {
	b := c.idleBuffers.Get().(*buffers)
	defer c.idleBuffers.Put(b)
	b.checks, b.messages = b.checks[:0], b.messages[:0]
	for _, pending := range requests {
		signed, start := pending.call.Certificate, len(b.messages)
		b.messages = certificate.AppendSignedBytes(b.messages, pending.mesh, signed.Key, signed.HeadDigest)
		for index := range signed.Signatures {
			entry := &signed.Signatures[index]
			b.checks = append(b.checks, signature.Check{PublicKey: (*[32]byte)(&entry.PublicKey), Message: b.messages[start:], Signature: &entry.Signature})
		}
	}
	c.verifier.Load().VerifyBatch(b.checks)
	remaining := b.checks
	for _, pending := range requests {
		count := len(pending.call.Certificate.Signatures)
		if !slices.ContainsFunc(remaining[:count], func(check signature.Check) bool { return !check.Valid }) {
			pending.call.PrecheckedMesh = pending.mesh
		}
		remaining = remaining[count:]
	}
	clear(b.checks)
}
