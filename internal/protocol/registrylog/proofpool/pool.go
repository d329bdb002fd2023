// Package proofpool holds a node's proofs of equivocation until the registry log has stored
// them, and spreads them ahead of that log. A signer stops counting once the pool has its proof.
package proofpool

import (
	"container/list"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Pool holds the proofs that are not stored yet. Thousands of signers may
// equivocate at once, so no event of the protocol scans all of them.
type Pool struct {
	host    *host.Host
	checker *proofcheck.Checker
	sender  *Sender
	saved   savedProofs

	// bySigner has one verified proof per signer. Each is in unlogged or in logged.
	bySigner map[certificate.PublicKey]*pendingProof
	unlogged list.List // of *pendingProof
	// logged is in log order, and starts with a proof that is not stored.
	logged []*pendingProof
	// reconciledCount is the number of logged proofs that the pool has seen.
	reconciledCount int

	// unverified is the queue of submitted proofs that wait for their check, and
	// lastUnverified has the newest of them for each signer.
	unverified     []*pendingProof
	lastUnverified map[certificate.PublicKey]*pendingProof
}

type pendingProof struct {
	evidence certificate.Evidence
	since    time.Time
	// inLog is the log's proof against the signer, or nil.
	inLog *registry.LoggedEvidence
	// unloggedElement is in Pool.unlogged until inLog is set.
	unloggedElement *list.Element
	sendState
}

func (p *pendingProof) isStored() bool { return p.inLog != nil && p.inLog.Stored }

// Load returns a pool with the saved proofs, which it verifies again, because Submit saves them first.
func Load(h *host.Host, checker *proofcheck.Checker, sender *Sender) *Pool {
	p := &Pool{
		host: h, checker: checker, sender: sender, saved: savedProofs{host: h},
		bySigner:       make(map[certificate.PublicKey]*pendingProof),
		lastUnverified: make(map[certificate.PublicKey]*pendingProof),
	}
	proofs := p.saved.loadProofs(p.IsNewSigner)
	for index, err := range proofcheck.VerifyInParallel(h.GetGenesis().Anchor.Mesh, proofs) {
		if err == nil {
			sender.startSubmitting(p.addProof(&proofs[index]))
		}
	}
	return p
}

// FinishLoading makes the writes that Load has postponed.
func (p *Pool) FinishLoading() { p.saved.fillGaps() }

// findProof returns a proof against signer, a verified one if possible, or nil.
func (p *Pool) findProof(signer certificate.PublicKey) *pendingProof {
	if proof := p.bySigner[signer]; proof != nil {
		return proof
	}
	return p.lastUnverified[signer]
}

// IsNewSigner reports whether this node has no verified proof against evidence's signer.
func (p *Pool) IsNewSigner(evidence *certificate.Evidence) bool {
	return p.bySigner[evidence.PublicKey] == nil && p.host.GetRegistry().FindEvidence(evidence.PublicKey) == nil
}

// addProof returns the pool's proof against the signer of the verified evidence,
// adding evidence if there is none.
func (p *Pool) addProof(evidence *certificate.Evidence) *pendingProof {
	proof := p.bySigner[evidence.PublicKey]
	if proof == nil {
		proof = &pendingProof{evidence: *evidence, since: p.GetPendingSince(evidence.PublicKey)}
		p.bySigner[evidence.PublicKey] = proof
		proof.unloggedElement = p.unlogged.PushBack(proof)
		p.sender.queueFlood(proof)
	}
	return proof
}

// Submit saves evidence whose statements have passed a signature check, and
// stops counting its signer. It sends the proof to the registry group until the
// log holds evidence against that signer, also across restarts.
//
// Quarantine is permanent, so the proof first gets the check that every other
// node will apply. Until then it can delay a verdict but cannot cause a refusal.
func (p *Pool) Submit(evidence *certificate.Evidence) {
	if !p.IsNewSigner(evidence) {
		p.reportProof(evidence)
		return
	}
	if last := p.lastUnverified[evidence.PublicKey]; last != nil && last.evidence == *evidence {
		return
	}
	proof := &pendingProof{evidence: *evidence, since: p.GetPendingSince(evidence.PublicKey)}
	p.saved.appendProof(evidence)
	p.unverified, p.lastUnverified[evidence.PublicKey] = append(p.unverified, proof), proof
	p.checker.Enqueue([]certificate.Evidence{*evidence}, p.IsNewSigner, p.finishSubmission)
}

// finishSubmission applies the result of the check of the oldest unverified proof.
func (p *Pool) finishSubmission() {
	proof := p.unverified[0]
	p.unverified[0], p.unverified = nil, p.unverified[1:]
	if p.IsNewSigner(&proof.evidence) {
		if err := p.checker.VerifyProof(&proof.evidence); err != nil {
			p.host.GetLogger().Error("a stored conflict does not verify", "key", proof.evidence.Key, "error", err)
		} else {
			p.addProof(&proof.evidence)
		}
	}
	p.reportProof(&proof.evidence)
	if p.lastUnverified[proof.evidence.PublicKey] == proof {
		delete(p.lastUnverified, proof.evidence.PublicKey)
	}
}

// reportProof logs an equivocation and starts to submit the verified proof against evidence's
// signer, if the pool has one and the registry log has none.
func (p *Pool) reportProof(evidence *certificate.Evidence) {
	proof := p.bySigner[evidence.PublicKey]
	if proof == nil || proof.isOwn() || p.host.GetRegistry().FindEvidence(evidence.PublicKey) != nil {
		return
	}
	p.sender.startSubmitting(proof)
	p.host.GetLogger().Warn("signer equivocated", "publicKey", evidence.PublicKey.String(),
		"committee", evidence.Committee, "epoch", evidence.Epoch, "round", evidence.Round)
}

// Join saves the valid proofs from another node whose signers have none
// yet, so that a restart cannot make this node count a signer that it has excluded.
// It verifies on the event loop only the proofs for which the checker has no result.
func (p *Pool) Join(source topology.NodeID, proofs []certificate.Evidence) {
	var rejection error
	for index := range proofs {
		if !p.IsNewSigner(&proofs[index]) {
			continue
		}
		if err := p.checker.VerifyProof(&proofs[index]); err != nil {
			rejection = err
			continue
		}
		p.saved.appendProof(&p.addProof(&proofs[index]).evidence)
	}
	if rejection != nil {
		p.host.GetLogger().Warn("rejected evidence", "peer", source, "error", rejection)
	}
}

// IsVerified reports whether exactly this proof has passed its check. A match on the
// signer alone would let an invalid proof take effect at some nodes and not at others.
func (p *Pool) IsVerified(evidence *certificate.Evidence) bool {
	if isValid, isChecked := p.checker.FindResult(evidence); isChecked {
		return isValid
	}
	known := p.bySigner[evidence.PublicKey]
	return known != nil && known.evidence == *evidence
}

// Reconcile updates the pool after the log has grown.
func (p *Pool) Reconcile() {
	logged := p.host.GetRegistry().ListEvidence()
	for _, evidence := range logged[p.reconciledCount:] {
		if evidence.Stored && p.bySigner[evidence.PublicKey] == nil {
			continue
		}
		proof := p.addProof(&evidence.Evidence)
		p.unlogged.Remove(proof.unloggedElement)
		p.sender.stopSubmitting(proof)
		proof.inLog, proof.unloggedElement = evidence, nil
		p.logged = append(p.logged, proof)
	}
	p.reconciledCount = len(logged)
	for len(p.logged) > 0 && p.logged[0].isStored() {
		delete(p.bySigner, p.logged[0].evidence.PublicKey)
		p.logged[0], p.logged = nil, p.logged[1:]
	}
	p.sender.removeServedSubmitters()
}

// Import adds proofs from outside the mesh, whose batch the checker has just finished. If one is invalid, it adds none.
func (p *Pool) Import(proofs []certificate.Evidence) error {
	for index := range proofs {
		if err := p.checker.VerifyProof(&proofs[index]); err != nil {
			return fmt.Errorf("evidence[%d]: %w", index, err)
		}
	}
	p.Join(p.host.GetID(), proofs)
	for index := range proofs {
		p.reportProof(&proofs[index])
	}
	return nil
}

// HandleProofs joins a peer's proofs. A registry owner also remembers the peer as their submitter.
func (p *Pool) HandleProofs(from host.Peer, m *wire.Proofs) {
	p.Join(from.Node, m.Evidence)
	if p.host.GetGroup() != topology.RegistryGroup {
		return
	}
	var pending []*pendingProof
	for index := range m.Evidence {
		if proof := p.bySigner[m.Evidence[index].PublicKey]; proof != nil && !proof.isStored() {
			pending = append(pending, proof)
		}
	}
	p.sender.recordSubmitter(from, pending)
}

// RepeatProofs repairs lost floods. Successive calls send successive proofs.
func (p *Pool) RepeatProofs(to host.Peer) {
	for _, message := range buildProofMessages(rotateProofs(&p.unlogged, func(*pendingProof) bool { return true })) {
		p.host.Send(to, message)
	}
}
