package recovery

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// proofPages serves this node's unlogged proofs to recovering peers.
type proofPages struct {
	host   *host.Host
	proofs *proofpool.Pool
	lists  [topology.MaxReplicas]proofList
}

// proofList is this node's unlogged proofs at a peer's fence. They may be too many for one
// message, so the peer repeats its Fence for each page.
type proofList struct {
	fenceID, id wire.RequestID
	proofs      []certificate.Evidence
	expiry      time.Time
}

// buildPage returns a reply with the page that m asks for, or nil if its list is gone.
func (p *proofPages) buildPage(slot int, m *wire.Fence) *wire.FenceReply {
	h, list, start := p.host, &p.lists[slot], int(m.ProofCursor.Index)
	if start == 0 && list.fenceID != m.ID {
		*list = proofList{fenceID: m.ID, id: h.NewRequestID(), proofs: p.proofs.ListUnloggedProofs()}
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

func (p *proofPages) expireLists() {
	for slot := range p.host.Layout.Replicas {
		if p.host.IsDue(p.lists[slot].expiry) {
			p.lists[slot] = proofList{}
		}
	}
}
