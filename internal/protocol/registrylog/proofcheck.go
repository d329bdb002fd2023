package registrylog

import (
	"bytes"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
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

// checkLater verifies proofs off the event loop, and then calls done. During that
// call, checkProof and isProofVerified know the results.
func (l *Log) checkLater(proofs []certificate.Evidence, isNeeded func(*certificate.Evidence) bool, done func()) {
	c := &l.proofs.checker
	c.queue, c.queuedCount = append(c.queue, proofCheck{proofs, isNeeded, done}), c.queuedCount+len(proofs)
}

// startChecks starts the next batch, unless one is running.
func (l *Log) startChecks() {
	c := &l.proofs.checker
	if c.isRunning || len(c.queue) == 0 {
		return
	}
	var proofs []certificate.Evidence
	results, checkCount := make(map[certificate.Evidence]error), 0
	for ; checkCount < min(len(c.queue), maxChecksPerBatch) && len(proofs) < maxProofsPerMessage; checkCount++ {
		check := &c.queue[checkCount]
		for index := range check.proofs {
			proof := &check.proofs[index]
			if _, isListed := results[*proof]; !isListed && check.isNeeded(proof) {
				results[*proof], proofs = nil, append(proofs, *proof)
			}
		}
	}
	c.isRunning = true
	l.verifyBatch(proofs, results, checkCount)
}

// verifyBatch adds the outcomes of proofs to results, one offload after another, and
// then finishes the first checkCount checks of the queue.
func (l *Log) verifyBatch(proofs []certificate.Evidence, results map[certificate.Evidence]error, checkCount int) {
	mesh, chunk := l.host.Genesis.Anchor.Mesh, proofs[:min(len(proofs), maxProofsPerOffload)]
	l.host.Environment.Offload(host.WorkProofs, func() {
		for index, err := range certificate.VerifyEvidenceList(mesh, chunk) {
			results[chunk[index]] = err
		}
	}, func() {
		if remaining := proofs[len(chunk):]; len(remaining) > 0 {
			l.verifyBatch(remaining, results, checkCount)
		} else {
			l.finishChecks(checkCount, results)
		}
	})
}

func (l *Log) finishChecks(checkCount int, results map[certificate.Evidence]error) {
	c := &l.proofs.checker
	c.results = results
	for range checkCount {
		check := c.queue[0]
		c.queue[0], c.queue, c.queuedCount = proofCheck{}, c.queue[1:], c.queuedCount-len(check.proofs)
		check.done()
	}
	c.results, c.isRunning = nil, false
	l.startChecks()
}

// checkProof returns the result of the finished batch, or else verifies evidence.
func (l *Log) checkProof(evidence *certificate.Evidence) error {
	if err, isChecked := l.proofs.checker.results[*evidence]; isChecked {
		return err
	}
	return evidence.VerifyForMesh(l.host.Genesis.Anchor.Mesh)
}

// DeferMessage reports whether handling message would verify a proof. If so, it
// verifies the proofs off the event loop, and then passes a copy of encoded to
// handle. To the protocols that is a network delay or, with a full queue, a loss.
func (l *Log) DeferMessage(from host.Peer, message wire.Message, encoded wire.Encoded, handle func(host.Peer, wire.Encoded)) bool {
	proofs, isFromEntries := l.listProofs(message)
	if len(proofs) == 0 {
		return false
	}
	isNeeded := l.isNewSigner
	if isFromEntries {
		isNeeded = l.needsCheckForEntry
	}
	proofs = l.selectUnchecked(proofs, isNeeded)
	if len(proofs) == 0 {
		return false
	}
	if l.proofs.checker.queuedCount < maxQueuedProofs {
		if _, hasEntries := message.(*wire.LogEntries); hasEntries {
			// Until the entries are appended, another pull would bring the same ones.
			l.gossip.pullDeadline = l.host.Now.Add(heartbeatInterval)
		}
		retained := bytes.Clone(encoded)
		l.checkLater(proofs, isNeeded, func() {
			if !isFromEntries {
				// The message may be obsolete by now, and its successor has the same proofs.
				l.JoinProofs(from.Node, proofs)
			}
			handle(from, retained)
		})
	}
	return true
}

// listProofs returns the proofs that handling message may apply.
func (l *Log) listProofs(message wire.Message) (proofs []certificate.Evidence, isFromEntries bool) {
	switch m := message.(type) {
	case *wire.Proofs:
		return m.Evidence, false
	case *wire.MergeReply:
		return m.Proofs, false
	case *wire.FenceReply:
		return m.Proofs, false
	case *wire.LogEntries:
		if size := l.host.Registry.Size(); m.Start.Size <= size {
			for _, entry := range m.Entries[min(size-m.Start.Size, uint64(len(m.Entries))):] {
				proofs = append(proofs, listEntryProofs(entry)...)
			}
		}
	case *wire.ProposalReply:
		// The proposer may have adopted its value from another acceptor.
		if request := l.proposer.request; request != nil && request.ID == m.ID {
			proofs = listEntryProofs(request.Value)
		}
	}
	return proofs, true
}

// listEntryProofs leaves the report of an undecodable entry to applyEntry.
func listEntryProofs(encoded []byte) []certificate.Evidence {
	var entry registry.Entry
	if codec.Decode(encoded, &entry) != nil {
		return nil
	}
	return entry.Evidence
}

func (l *Log) needsCheckForEntry(evidence *certificate.Evidence) bool {
	return l.host.Registry.FindEvidence(evidence.PublicKey) == nil && !l.isProofVerified(evidence)
}

// selectUnchecked copies the needed proofs that have no result yet.
func (l *Log) selectUnchecked(proofs []certificate.Evidence, isNeeded func(*certificate.Evidence) bool) []certificate.Evidence {
	var unchecked []certificate.Evidence
	for index := range proofs {
		if _, isChecked := l.proofs.checker.results[proofs[index]]; !isChecked && isNeeded(&proofs[index]) {
			unchecked = append(unchecked, proofs[index])
		}
	}
	return unchecked
}

// replayEntry applies a stored entry before the event loop runs.
func (l *Log) replayEntry(entry []byte) {
	c, proofs := &l.proofs.checker, listEntryProofs(entry)
	c.results = make(map[certificate.Evidence]error, len(proofs))
	for index, err := range l.verifyInParallel(proofs) {
		c.results[proofs[index]] = err
	}
	l.applyEntry(entry)
	c.results = nil
}

// verifyInParallel uses every processor, so it is only for the start of a node.
func (l *Log) verifyInParallel(proofs []certificate.Evidence) []error {
	errs := make([]error, len(proofs))
	parallel.ProcessRanges(len(proofs), func(start, end int) {
		copy(errs[start:], certificate.VerifyEvidenceList(l.host.Genesis.Anchor.Mesh, proofs[start:end]))
	})
	return errs
}
