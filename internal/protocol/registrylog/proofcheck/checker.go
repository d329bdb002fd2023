// Package proofcheck verifies proofs of equivocation without blocking the event loop.
package proofcheck

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

const (
	// MaxProofsPerMessage bounds the checks that one message or one entry causes.
	MaxProofsPerMessage = 256
	// maxQueuedProofs is the queue length from which messages with new proofs are dropped.
	maxQueuedProofs = 1 << 16
	// maxChecksPerBatch bounds the callbacks of one event.
	maxChecksPerBatch = 256
	// maxProofsPerOffload takes about 1.5 ms, for which a node with one thread
	// reads no connection.
	maxProofsPerOffload = 32
)

// Checker verifies proofs off the event loop, one batch at a time and in the
// order of arrival. A proof arrives from several peers, and that order lets the
// first copy's result serve all of them. See journal/proof-verification.md.
type Checker struct {
	host        *host.Host
	queue       []check
	queuedCount int // of proofs
	isRunning   bool
	// results has the outcome for each proof of a batch, while its callbacks run.
	results map[certificate.Evidence]error
}

type check struct {
	proofs   []certificate.Evidence
	isNeeded func(*certificate.Evidence) bool
	done     func()
}

// New returns an idle checker.
func New(h *host.Host) *Checker { return &Checker{host: h} }

// CheckCapacity returns an error that wraps host.ErrUnavailable if the queue is full.
func (c *Checker) CheckCapacity() error {
	if c.queuedCount >= maxQueuedProofs {
		return fmt.Errorf("%w: %d proofs already wait for verification", host.ErrUnavailable, c.queuedCount)
	}
	return nil
}

// Enqueue verifies the proofs that isNeeded selects when their batch starts, and then
// calls done. During that call, FindResult and VerifyProof know the results.
func (c *Checker) Enqueue(proofs []certificate.Evidence, isNeeded func(*certificate.Evidence) bool, done func()) {
	c.queue, c.queuedCount = append(c.queue, check{proofs, isNeeded, done}), c.queuedCount+len(proofs)
}

// StartBatch starts the next batch, unless one is running.
func (c *Checker) StartBatch() {
	if c.isRunning || len(c.queue) == 0 {
		return
	}
	var proofs []certificate.Evidence
	results, checkCount := make(map[certificate.Evidence]error), 0
	for ; checkCount < min(len(c.queue), maxChecksPerBatch) && len(proofs) < MaxProofsPerMessage; checkCount++ {
		queued := &c.queue[checkCount]
		for index := range queued.proofs {
			proof := &queued.proofs[index]
			if _, isListed := results[*proof]; !isListed && queued.isNeeded(proof) {
				results[*proof], proofs = nil, append(proofs, *proof)
			}
		}
	}
	c.isRunning = true
	c.verifyBatch(proofs, results, checkCount)
}

// verifyBatch adds the outcomes of proofs to results, one offload after another, and
// then finishes the first checkCount checks of the queue.
func (c *Checker) verifyBatch(proofs []certificate.Evidence, results map[certificate.Evidence]error, checkCount int) {
	mesh, chunk := c.host.GetGenesis().Anchor.Mesh, proofs[:min(len(proofs), maxProofsPerOffload)]
	c.host.GetEnvironment().Offload(host.WorkProofs, func() {
		for index, err := range certificate.VerifyEvidenceList(mesh, chunk) {
			results[chunk[index]] = err
		}
	}, func() {
		if remaining := proofs[len(chunk):]; len(remaining) > 0 {
			c.verifyBatch(remaining, results, checkCount)
		} else {
			c.finishBatch(checkCount, results)
		}
	})
}

func (c *Checker) finishBatch(checkCount int, results map[certificate.Evidence]error) {
	c.results = results
	for range checkCount {
		finished := c.queue[0]
		c.queue[0], c.queue, c.queuedCount = check{}, c.queue[1:], c.queuedCount-len(finished.proofs)
		finished.done()
	}
	c.results, c.isRunning = nil, false
	c.StartBatch()
}

// FindResult returns the outcome for evidence, if the batch that has just finished included it.
func (c *Checker) FindResult(evidence *certificate.Evidence) (isValid, isChecked bool) {
	err, isChecked := c.results[*evidence]
	return isChecked && err == nil, isChecked
}

// VerifyProof returns the result of the finished batch, or else verifies evidence on the event loop.
func (c *Checker) VerifyProof(evidence *certificate.Evidence) error {
	if err, isChecked := c.results[*evidence]; isChecked {
		return err
	}
	return evidence.VerifyForMesh(c.host.GetGenesis().Anchor.Mesh)
}

// VerifyInParallel uses every processor, so it is only for the start of a node.
func VerifyInParallel(mesh string, proofs []certificate.Evidence) []error {
	errs := make([]error, len(proofs))
	parallel.ProcessRanges(len(proofs), func(start, end int) {
		copy(errs[start:], certificate.VerifyEvidenceList(mesh, proofs[start:end]))
	})
	return errs
}

// ListEntryProofs returns the proofs of a log entry, or none if it is undecodable. Applying the entry reports that.
func ListEntryProofs(encoded []byte) []certificate.Evidence {
	var entry registry.Entry
	if codec.Decode(encoded, &entry) != nil {
		return nil
	}
	return entry.Evidence
}
