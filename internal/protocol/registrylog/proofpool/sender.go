package proofpool

import (
	"container/list"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog/proofcheck"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// ResendInterval separates the submissions of a proof that is not in the log yet.
const ResendInterval = 250 * time.Millisecond

// Sender sends each verified proof once. It repeats at most a message's worth of
// them at a time, so that thousands of pending proofs cannot flood the network.
type Sender struct {
	host *host.Host
	// flood passes a message on toward every node.
	flood func(message wire.Message, isOrigin bool)

	// own has the unlogged proofs that this node must get into the log, in the
	// order of their last transmission to the registry group.
	own list.List // of *pendingProof
	// unpushed waits for the flood, and unsubmitted for the first transmission
	// to the registry group.
	unpushed, unsubmitted []*pendingProof
	nextResend            time.Time
	submitters            []submitter
}

// sendState is the Sender's part of a pendingProof.
type sendState struct {
	// ownElement is in Sender.own, or nil.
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

// NewSender returns the sender for one Pool.
func NewSender(h *host.Host, flood func(message wire.Message, isOrigin bool)) *Sender {
	return &Sender{host: h, flood: flood}
}

// isOwn reports whether this node must get the proof into the log.
func (s *sendState) isOwn() bool { return s.ownElement != nil }

func (s *Sender) queueFlood(proof *pendingProof) { s.unpushed = append(s.unpushed, proof) }

// startSubmitting makes this node responsible for getting proof into the log.
func (s *Sender) startSubmitting(proof *pendingProof) {
	if proof.ownElement == nil {
		proof.ownElement, proof.lastSend = s.own.PushBack(proof), s.host.Now()
		s.unsubmitted = append(s.unsubmitted, proof)
	}
}

// stopSubmitting ends the resends of proof, once the log has evidence against its signer.
func (s *Sender) stopSubmitting(proof *pendingProof) {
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
	for chunk := range slices.Chunk(unlogged, proofcheck.MaxProofsPerMessage) {
		messages = append(messages, &wire.Proofs{Evidence: chunk})
	}
	return messages
}

// PushProofs submits new proofs and floods them, so that they take effect even
// while the registry group is down.
func (s *Sender) PushProofs() {
	for _, message := range buildProofMessages(s.unsubmitted) {
		s.host.Broadcast(topology.RegistryGroup, 0, message)
	}
	isOrigin := slices.ContainsFunc(s.unpushed, (*pendingProof).isOwn)
	for _, message := range buildProofMessages(s.unpushed) {
		s.flood(message, isOrigin)
	}
	s.unpushed, s.unsubmitted = nil, nil
}

// ResendProofs repeats the own proofs that have waited longest.
func (s *Sender) ResendProofs() {
	h := s.host
	if !h.IsDue(s.nextResend) {
		return
	}
	overdue := rotateProofs(&s.own, func(proof *pendingProof) bool { return h.IsDue(proof.lastSend.Add(ResendInterval)) })
	for _, proof := range overdue {
		proof.lastSend, proof.isResent = h.Now(), true
	}
	for _, message := range buildProofMessages(overdue) {
		s.nextResend = h.Now().Add(ResendInterval)
		h.Broadcast(topology.RegistryGroup, 0, message)
	}
}

// rotateProofs moves up to a message's worth of proofs from the front of queue to
// its back, and returns them. It stops at the first proof that is not due.
func rotateProofs(queue *list.List, isDue func(*pendingProof) bool) []*pendingProof {
	var proofs []*pendingProof
	for range min(queue.Len(), proofcheck.MaxProofsPerMessage) {
		proof := queue.Front().Value.(*pendingProof)
		if !isDue(proof) {
			break
		}
		proofs = append(proofs, proof)
		queue.MoveToBack(queue.Front())
	}
	return proofs
}

// recordSubmitter notes that peer has sent the pending proofs, unless enough nodes did so before it.
func (s *Sender) recordSubmitter(peer host.Peer, pending []*pendingProof) {
	added := submitter{peer: peer}
	for _, proof := range pending {
		if proof.submitterCount < s.host.GetLayout().Replicas {
			proof.submitterCount++
			added.lastProof = proof
		}
	}
	if added.lastProof != nil {
		s.submitters = append(slices.DeleteFunc(s.submitters, func(known submitter) bool { return known.peer == peer }), added)
	}
}

func (s *Sender) removeServedSubmitters() {
	s.submitters = slices.DeleteFunc(s.submitters, func(known submitter) bool { return known.lastProof.isStored() })
}

// ListSubmitters returns the nodes that get new entries directly.
func (s *Sender) ListSubmitters() []host.Peer {
	var peers []host.Peer
	for _, known := range s.submitters {
		peers = append(peers, known.peer)
	}
	return peers
}

// IsSubmitting reports whether a resend is pending.
func (s *Sender) IsSubmitting() bool { return s.own.Len() > 0 }
