package coordinator

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// contactTimeout exceeds the time in which a node's heartbeats reach each of its peers: 20 s in
// the largest groups.
const contactTimeout = 30 * time.Second

// peerContacts has, by slot, when this node last had a peer's whole registry log.
type peerContacts [topology.MaxReplicas]time.Time

// newPeerContacts counts a start as a contact, because a node votes only after its recovery.
func newPeerContacts(startTime time.Time) (contacts peerContacts) {
	for slot := range contacts {
		contacts[slot] = startTime
	}
	return contacts
}

func (p *peerContacts) recordGossip(h *host.Host, sender topology.NodeID, m *wire.Gossip) {
	if h.Layout.Group(sender) == h.Group && m.Checkpoint.Size <= h.Registry.Size() {
		p[h.Layout.Slot(sender)] = h.Now
	}
}

// isIsolated reports whether this node may lack an entry that was stored contactTimeout ago.
func (p *peerContacts) isIsolated(h *host.Host) bool {
	recentCount := 0
	for slot := range h.Layout.Replicas {
		if slot == h.Slot || !h.IsDue(p[slot].Add(contactTimeout)) {
			recentCount++
		}
	}
	return recentCount < h.Layout.BlockingCount()
}
