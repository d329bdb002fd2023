package proofpool

import (
	"container/list"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// proofSender sends each verified proof once. It repeats at most MaxProofsPerMessage of
// them at a time, so that thousands of pending proofs cannot flood the network.
type proofSender struct {
	// own has the unlogged proofs that this node must get into the log, in the
	// order of their last transmission to the registry group.
	own list.List // of *pendingProof
	// unpushed waits for the flood, and unsubmitted for the first transmission
	// to the registry group.
	unpushed, unsubmitted []*pendingProof
	nextResend            time.Time
	submitters            []submitter
}

// sendState is the proofSender's part of a pendingProof.
type sendState struct {
	// ownElement is in proofSender.own, or nil.
	ownElement     *list.Element
	lastSend       time.Time
	isResent       bool
	submitterCount int
}

// submitter is a node that was among the first to send a proof to this registry owner. A
// request probably waits there, so it gets new entries directly until lastProof is stored.
type submitter struct {
	peer      host.Peer
	lastProof *pendingProof
}

// startSubmitting makes this node responsible for getting proof into the log.
func (p *Pool) startSubmitting(proof *pendingProof) {
	s := &p.sender
	if proof.ownElement == nil {
		proof.ownElement, proof.lastSend = s.own.PushBack(proof), p.host.Now
		s.unsubmitted = append(s.unsubmitted, proof)
	}
}

// stopSubmitting ends the resends of proof, once the log has evidence against its signer.
func (s *proofSender) stopSubmitting(proof *pendingProof) {
	if proof.ownElement != nil {
		s.own.Remove(proof.ownElement)
		proof.ownElement = nil
	}
	if proof.isResent {
		// The registry group works again, so the next lost proofs need not wait.
		s.nextResend = time.Time{}
	}
}

// buildProofMessages omits the proofs that are in the log.
func buildProofMessages(proofs []*pendingProof) []*wire.Proofs {
	var unlogged []certificate.Evidence
	for _, proof := range proofs {
		if proof.inLog == nil {
			unlogged = append(unlogged, proof.evidence)
		}
	}
	var messages []*wire.Proofs
	for chunk := range slices.Chunk(unlogged, MaxProofsPerMessage) {
		messages = append(messages, &wire.Proofs{Evidence: chunk})
	}
	return messages
}

// pushProofs submits new proofs and floods them, so that they take effect even
// while the registry group is down.
func (p *Pool) pushProofs() {
	s := &p.sender
	for _, message := range buildProofMessages(s.unsubmitted) {
		p.host.Broadcast(topology.RegistryGroup, 0, message)
	}
	isOrigin := slices.ContainsFunc(s.unpushed, func(proof *pendingProof) bool { return proof.ownElement != nil })
	for _, message := range buildProofMessages(s.unpushed) {
		p.members.Flood(message, isOrigin)
	}
	s.unpushed, s.unsubmitted = nil, nil
}

// ResendProofs repeats the own proofs that have waited longest.
func (p *Pool) ResendProofs() {
	h, s := p.host, &p.sender
	if !h.IsDue(s.nextResend) {
		return
	}
	overdue := rotateProofs(&s.own, func(proof *pendingProof) bool { return h.IsDue(proof.lastSend.Add(proofResendInterval)) })
	for _, proof := range overdue {
		proof.lastSend, proof.isResent = h.Now, true
	}
	for _, message := range buildProofMessages(overdue) {
		s.nextResend = h.Now.Add(proofResendInterval)
		h.Broadcast(topology.RegistryGroup, 0, message)
	}
}

// RepeatProofs repairs lost floods. Successive calls send successive proofs.
func (p *Pool) RepeatProofs(to host.Peer) {
	for _, message := range buildProofMessages(rotateProofs(&p.unlogged, func(*pendingProof) bool { return true })) {
		p.host.Send(to, message)
	}
}

// rotateProofs moves up to a message's worth of proofs from the front of queue to
// its back, and returns them. It stops at the first proof that is not due.
func rotateProofs(queue *list.List, isDue func(*pendingProof) bool) []*pendingProof {
	var proofs []*pendingProof
	for range min(queue.Len(), MaxProofsPerMessage) {
		proof := queue.Front().Value.(*pendingProof)
		if !isDue(proof) {
			break
		}
		proofs = append(proofs, proof)
		queue.MoveToBack(queue.Front())
	}
	return proofs
}

// HandleProofs joins the proofs of m. A registry owner also notes who waits for them.
func (p *Pool) HandleProofs(from host.Peer, m *wire.Proofs) {
	p.JoinProofs(from.Node, m.Evidence)
	if p.host.Group != topology.RegistryGroup {
		return
	}
	added := submitter{peer: from}
	for index := range m.Evidence {
		proof := p.bySigner[m.Evidence[index].PublicKey]
		if proof != nil && !proof.isStored() && proof.submitterCount < p.host.Layout.Replicas {
			proof.submitterCount++
			added.lastProof = proof
		}
	}
	s := &p.sender
	if added.lastProof != nil {
		s.submitters = append(slices.DeleteFunc(s.submitters, func(known submitter) bool { return known.peer == from }), added)
	}
}

func (s *proofSender) removeServedSubmitters() {
	s.submitters = slices.DeleteFunc(s.submitters, func(known submitter) bool { return known.lastProof.isStored() })
}

// ListSubmitters returns the nodes at which a request probably waits for the next entries.
func (p *Pool) ListSubmitters() []host.Peer {
	var peers []host.Peer
	for _, known := range p.sender.submitters {
		peers = append(peers, known.peer)
	}
	return peers
}

// IsSubmitting reports whether this node must get a proof into the log, and so has a resend pending.
func (p *Pool) IsSubmitting() bool { return p.sender.own.Len() > 0 }
