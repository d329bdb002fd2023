package recovery

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// proofList is this node's unlogged proofs at a peer's fence. They may be too many for one
// message, so the peer repeats its Fence for each page.
type proofList struct {
	fenceID, id wire.RequestID
	proofs      []certificate.Evidence
	expiry      time.Time
}

// fenceRequest is a recovery's open Fence at one peer.
type fenceRequest struct {
	cursor         wire.ProofCursor
	nextSend       time.Time
	resendInterval time.Duration
}

// sendFence sends the Fence to slot if that is due. The resends slow down, so that their replies cannot fill a link.
func (r *Recovery) sendFence(slot int) {
	h, a := r.host, &r.run
	if request := &a.fences[slot]; h.IsDue(request.nextSend) {
		request.resendInterval += recoveryResendInterval
		request.nextSend = h.Now.Add(request.resendInterval)
		h.Send(h.GetOwner(h.Group, slot), &wire.Fence{
			Reserve: wire.Reserve{ID: a.id, Incarnation: a.incarnation}, ProofCursor: request.cursor, Copied: r.records.GetCursor(slot),
		})
	}
}

// buildProofPage returns a reply with the page that m asks for, or nil if its list is gone.
func (r *Recovery) buildProofPage(slot int, m *wire.Fence) *wire.FenceReply {
	h, list, start := r.host, &r.proofLists[slot], int(m.ProofCursor.Index)
	if start == 0 && list.fenceID != m.ID {
		*list = proofList{fenceID: m.ID, id: h.NewRequestID(), proofs: r.log.Proofs.ListUnloggedProofs()}
	}
	if start > 0 && list.id != m.ProofCursor.ListID || start > len(list.proofs) {
		return nil
	}
	list.expiry = h.Now.Add(fenceTimeout)
	end := min(start+min(max(start, minProofPageSize), maxProofPageSize), len(list.proofs))
	return &wire.FenceReply{
		Dependency: h.DependOn(0), ID: m.ID, Proofs: list.proofs[start:end],
		ProofCursor: wire.ProofCursor{ListID: list.id, Index: uint32(start)}, HasMoreProofs: end < len(list.proofs),
	}
}

// joinProofPage joins the proofs of m if they are the next page, and reports whether that was the last.
func (r *Recovery) joinProofPage(slot int, m *wire.FenceReply) (isComplete bool) {
	h, a := r.host, &r.run
	if expected := a.fences[slot].cursor; m.ProofCursor != expected && (m.ProofCursor.Index > 0 || expected.Index > 0) {
		return false
	}
	r.log.Proofs.JoinProofs(h.Layout.Owner(h.Group, slot), m.Proofs)
	if m.HasMoreProofs {
		a.fences[slot] = fenceRequest{cursor: wire.ProofCursor{ListID: m.ProofCursor.ListID, Index: m.ProofCursor.Index + uint32(len(m.Proofs))}}
		a.fenceDeadline = h.Now.Add(fenceTimeout)
		r.sendFence(slot)
	}
	return !m.HasMoreProofs
}

func (r *Recovery) expireProofLists() {
	for slot := range r.host.Layout.Replicas {
		if r.host.IsDue(r.proofLists[slot].expiry) {
			r.proofLists[slot] = proofList{}
		}
	}
}
