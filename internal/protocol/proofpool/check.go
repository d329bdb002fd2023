package proofpool

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// proofChecker verifies proofs off the event loop, one batch at a time and in the
// order of arrival. A proof arrives from several peers, and that order lets the
// first copy's result serve all of them. See journal/decisions/proof-verification.md.
type proofChecker struct {
	queue       []proofCheck
	queuedCount int // of proofs
	isRunning   bool
	// results has the outcome for each proof of a batch, while its callbacks run.
	results map[certificate.Evidence]error
}

type proofCheck struct {
	proofs []certificate.Evidence
	// isNeeded selects the proofs that still need verification when their batch starts.
	isNeeded func(*certificate.Evidence) bool
	done     func()
}

// CheckLater verifies proofs off the event loop, and then calls done. During that
// call, checkProof and IsProofVerified know the results.
func (p *Pool) CheckLater(proofs []certificate.Evidence, isNeeded func(*certificate.Evidence) bool, done func()) {
	c := &p.checker
	c.queue, c.queuedCount = append(c.queue, proofCheck{proofs, isNeeded, done}), c.queuedCount+len(proofs)
}

// startChecks starts the next batch, unless one is running.
func (p *Pool) startChecks() {
	c := &p.checker
	if c.isRunning || len(c.queue) == 0 {
		return
	}
	var proofs []certificate.Evidence
	results, checkCount := make(map[certificate.Evidence]error), 0
	for ; checkCount < min(len(c.queue), maxChecksPerBatch) && len(proofs) < MaxProofsPerMessage; checkCount++ {
		check := &c.queue[checkCount]
		for index := range check.proofs {
			proof := &check.proofs[index]
			if _, isListed := results[*proof]; !isListed && check.isNeeded(proof) {
				results[*proof], proofs = nil, append(proofs, *proof)
			}
		}
	}
	c.isRunning = true
	p.verifyBatch(proofs, results, checkCount)
}

// verifyBatch adds the outcomes of proofs to results, one offload after another, and
// then finishes the first checkCount checks of the queue.
func (p *Pool) verifyBatch(proofs []certificate.Evidence, results map[certificate.Evidence]error, checkCount int) {
	mesh, chunk := p.host.Genesis.Anchor.Mesh, proofs[:min(len(proofs), maxProofsPerOffload)]
	p.host.Environment.Offload(host.WorkProofs, func() {
		for index, err := range certificate.VerifyEvidenceList(mesh, chunk) {
			results[chunk[index]] = err
		}
	}, func() {
		if remaining := proofs[len(chunk):]; len(remaining) > 0 {
			p.verifyBatch(remaining, results, checkCount)
		} else {
			p.finishChecks(checkCount, results)
		}
	})
}

func (p *Pool) finishChecks(checkCount int, results map[certificate.Evidence]error) {
	c := &p.checker
	c.results = results
	for range checkCount {
		check := c.queue[0]
		c.queue[0], c.queue, c.queuedCount = proofCheck{}, c.queue[1:], c.queuedCount-len(check.proofs)
		check.done()
	}
	c.results, c.isRunning = nil, false
	p.startChecks()
}

// checkProof returns the result of the finished batch, or else verifies evidence.
func (p *Pool) checkProof(evidence *certificate.Evidence) error {
	if err, isChecked := p.checker.results[*evidence]; isChecked {
		return err
	}
	return evidence.VerifyForMesh(p.host.Genesis.Anchor.Mesh)
}

// NeedsCheckForEntry reports whether appending an entry with evidence would verify it.
func (p *Pool) NeedsCheckForEntry(evidence *certificate.Evidence) bool {
	return p.host.Registry.Signers.FindEvidence(evidence.PublicKey) == nil && !p.IsProofVerified(evidence)
}

// SelectUnchecked copies the needed proofs that have no result yet.
func (p *Pool) SelectUnchecked(proofs []certificate.Evidence, isNeeded func(*certificate.Evidence) bool) []certificate.Evidence {
	var unchecked []certificate.Evidence
	for index := range proofs {
		if _, isChecked := p.checker.results[proofs[index]]; !isChecked && isNeeded(&proofs[index]) {
			unchecked = append(unchecked, proofs[index])
		}
	}
	return unchecked
}

// verifyInParallel uses every processor, so it is only for the start of a node.
func (p *Pool) verifyInParallel(proofs []certificate.Evidence) []error {
	errs := make([]error, len(proofs))
	parallel.ProcessRanges(len(proofs), func(start, end int) {
		copy(errs[start:], certificate.VerifyEvidenceList(p.host.Genesis.Anchor.Mesh, proofs[start:end]))
	})
	return errs
}

// RunWithResults verifies proofs, and calls apply, during which IsProofVerified knows the results. It is for the start of a node.
func (p *Pool) RunWithResults(proofs []certificate.Evidence, apply func()) {
	c := &p.checker
	c.results = make(map[certificate.Evidence]error, len(proofs))
	for index, err := range p.verifyInParallel(proofs) {
		c.results[proofs[index]] = err
	}
	apply()
	c.results = nil
}

// IsQueueFull reports whether a message with new proofs must be dropped.
func (p *Pool) IsQueueFull() bool { return p.checker.queuedCount >= maxQueuedProofs }

// ImportProofs verifies proofs from outside the mesh, submits them, and then calls done. If one is invalid, none is imported.
func (p *Pool) ImportProofs(proofs []certificate.Evidence, done func(error)) {
	if p.IsQueueFull() {
		done(fmt.Errorf("%w: %d proofs already wait for verification", host.ErrUnavailable, p.checker.queuedCount))
		return
	}
	p.CheckLater(proofs, func(*certificate.Evidence) bool { return true }, func() { done(p.finishImport(proofs)) })
	p.startChecks() // a failed verifier is not flushed, and must still answer
}

func (p *Pool) finishImport(proofs []certificate.Evidence) error {
	for index := range proofs {
		if err := p.checkProof(&proofs[index]); err != nil {
			return fmt.Errorf("evidence[%d]: %w", index, err)
		}
	}
	p.JoinProofs(p.host.ID, proofs)
	for index := range proofs {
		p.reportProof(&proofs[index])
	}
	return nil
}
