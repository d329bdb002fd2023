package gossip

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Heartbeat shows this node's log size and address book version to its peers, which repairs lost pushes.
type Heartbeat struct {
	host        *host.Host
	addresses   AddressBooks
	overlay     *Overlay
	isAnnounced bool
	nextSend    time.Time
	count       int
}

// NewHeartbeat returns a heartbeat that is due.
func NewHeartbeat(h *host.Host, addresses AddressBooks, overlay *Overlay) *Heartbeat {
	return &Heartbeat{host: h, addresses: addresses, overlay: overlay}
}

func buildSummary(h *host.Host, addresses AddressBooks) *wire.Gossip {
	return &wire.Gossip{Checkpoint: h.GetRegistry().Checkpoint(), AddressBookVersion: addresses.GetBook().Version}
}

// AnnounceToGroup makes the other owners send what this node lacks, ahead of
// their answers to its next messages.
func (b *Heartbeat) AnnounceToGroup() {
	b.host.Broadcast(b.host.GetGroup(), bitset.Only(b.host.GetSlot()), buildSummary(b.host, b.addresses))
}

// AnnounceOnce compares logs with every neighbor after a start.
func (b *Heartbeat) AnnounceOnce() {
	if !b.isAnnounced {
		b.isAnnounced = true
		b.overlay.SendToNeighbors(buildSummary(b.host, b.addresses))
	}
}

// Tick sends a heartbeat to one peer if it is due, and then calls onSend with that peer.
func (b *Heartbeat) Tick(onSend func(host.Peer)) {
	if !b.host.IsDue(b.nextSend) {
		return
	}
	b.nextSend = b.host.Now().Add(heartbeatInterval)
	b.count++
	b.openBarrierConnections()
	if peers := b.listPeers(); len(peers) > 0 {
		// The offset keeps nodes that started together from dialing one peer at once.
		peer := peers[(b.count+int(b.host.GetID()))%len(peers)]
		b.host.Send(peer, buildSummary(b.host, b.addresses))
		onSend(peer)
	}
}

// listPeers includes the registry owners, so that a node's first proof
// does not wait for handshakes.
func (b *Heartbeat) listPeers() []host.Peer {
	peers := b.overlay.getNeighbors()
	for slot := range b.host.GetLayout().Replicas {
		peers = b.overlay.appendPeer(peers, b.host.GetOwner(topology.RegistryGroup, slot))
	}
	return peers
}

// openBarrierConnections keeps a registry owner connected to the nodes that a barrier asks,
// so that none waits for a handshake. Each heartbeat greets one group in round robin, and
// several of the owners at this node's slot, which it asks as a relay.
func (b *Heartbeat) openBarrierConnections() {
	h, count := b.host, b.count
	others := b.overlay.listGroups()[1:]
	if h.GetGroup() != topology.RegistryGroup || len(others) == 0 {
		return
	}
	selectGroup := func(index int) topology.GroupID { return others[index%len(others)] }
	h.Broadcast(selectGroup(count), bitset.Only(h.GetSlot()), buildSummary(b.host, b.addresses))
	for offset := range min(relayVisitsPerHeartbeat, len(others)) {
		h.Send(h.GetOwner(selectGroup(count*relayVisitsPerHeartbeat+offset), h.GetSlot()), buildSummary(b.host, b.addresses))
	}
}
