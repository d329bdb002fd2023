package membership

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// groupList caches ListGroups for one address book and group count.
type groupList struct {
	book       *topology.AddressBook
	groupCount int
	groups     []topology.GroupID
}

// ListGroups returns, in order, the groups that this node knows to exist and not to
// be retired. The caller must not modify the result.
func (v *View) ListGroups() []topology.GroupID {
	cached, book, groupCount := &v.groupList, v.addressBook.book, v.host.GetGroupCount()
	if cached.book != book || cached.groupCount != groupCount {
		*cached = groupList{book: book, groupCount: groupCount}
		for group := range topology.GroupID(groupCount) {
			if !book.IsRetired(v.host.Layout, group) {
				cached.groups = append(cached.groups, group)
			}
		}
	}
	return cached.groups
}

// getNeighbors returns the group's other owners and one owner each of groups
// g+1, 2g and 2g+1. The last two form a de Bruijn graph, whose diameter is
// logarithmic in the group count; the first adds a ring around a failed group.
// These numbers count only the groups that are not retired.
func (v *View) getNeighbors() []host.Peer {
	h := v.host
	neighbors := make([]host.Peer, 0, h.Layout.Replicas+2)
	for slot := range h.Layout.Replicas {
		neighbors = v.appendPeer(neighbors, h.GetOwner(h.Group, slot))
	}
	groups := v.ListGroups()
	own, _ := slices.BinarySearch(groups, h.Group)
	for _, index := range []int{own + 1, 2 * own, 2*own + 1} {
		neighbors = v.appendPeer(neighbors, h.GetOwner(groups[index%len(groups)], h.Slot))
	}
	return neighbors
}

// appendPeer appends peer unless it is this node or already in peers.
func (v *View) appendPeer(peers []host.Peer, peer host.Peer) []host.Peer {
	if peer.Node == v.host.ID || slices.Contains(peers, peer) {
		return peers
	}
	return append(peers, peer)
}

// SendToNeighbors sends message to the nodes with which this one gossips.
func (v *View) SendToNeighbors(message wire.Message) {
	for _, neighbor := range v.getNeighbors() {
		v.host.Send(neighbor, message)
	}
}

// Flood passes message on toward every node. The node at which it originates sends it to
// all neighbors. Any other node sends it to its neighbors in other groups, but to only one
// owner of its own group, because each of those also receives it from other groups.
func (v *View) Flood(message wire.Message, isOrigin bool) {
	h := v.host
	next := h.GetOwner(h.Group, (h.Slot+1)%h.Layout.Replicas)
	for _, neighbor := range v.getNeighbors() {
		if isOrigin || neighbor == next || h.Layout.Group(neighbor.Node) != h.Group {
			h.Send(neighbor, message)
		}
	}
}

// ListHeartbeatPeers returns the neighbors and the registry owners, so that a node's first proof
// does not wait for handshakes.
func (v *View) ListHeartbeatPeers() []host.Peer {
	peers := v.getNeighbors()
	for slot := range v.host.Layout.Replicas {
		peers = v.appendPeer(peers, v.host.GetOwner(topology.RegistryGroup, slot))
	}
	return peers
}
