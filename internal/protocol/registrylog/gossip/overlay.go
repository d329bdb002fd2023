// Package gossip carries chosen entries of the registry log to every node. New entries are
// pushed along the overlay, and heartbeats reveal the ones that a node must pull.
package gossip

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// AddressBooks is addressbook.Keeper without the methods that change it.
type AddressBooks interface {
	GetBook() *topology.AddressBook
	SendBook(to host.Peer)
}

// Overlay is the graph over which messages reach every node.
type Overlay struct {
	host      *host.Host
	addresses AddressBooks
	cached    groupList
}

// NewOverlay returns an overlay that follows the registry's groups and the address book's retirements.
func NewOverlay(h *host.Host, addresses AddressBooks) *Overlay {
	return &Overlay{host: h, addresses: addresses}
}

// groupList caches listGroups for one address book and group count.
type groupList struct {
	book       *topology.AddressBook
	groupCount int
	groups     []topology.GroupID
}

// listGroups returns, in order, the groups that this node knows to exist and not to
// be retired. The caller must not modify the result.
func (o *Overlay) listGroups() []topology.GroupID {
	cached, book, groupCount := &o.cached, o.addresses.GetBook(), o.host.GetGroupCount()
	if cached.book != book || cached.groupCount != groupCount {
		*cached = groupList{book: book, groupCount: groupCount}
		for group := range topology.GroupID(groupCount) {
			if !book.IsRetired(o.host.GetLayout(), group) {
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
func (o *Overlay) getNeighbors() []host.Peer {
	h := o.host
	neighbors := make([]host.Peer, 0, h.GetLayout().Replicas+2)
	for slot := range h.GetLayout().Replicas {
		neighbors = o.appendPeer(neighbors, h.GetOwner(h.GetGroup(), slot))
	}
	groups := o.listGroups()
	own, _ := slices.BinarySearch(groups, h.GetGroup())
	for _, index := range []int{own + 1, 2 * own, 2*own + 1} {
		neighbors = o.appendPeer(neighbors, h.GetOwner(groups[index%len(groups)], h.GetSlot()))
	}
	return neighbors
}

// appendPeer appends peer unless it is this node or already in peers.
func (o *Overlay) appendPeer(peers []host.Peer, peer host.Peer) []host.Peer {
	if peer.Node == o.host.GetID() || slices.Contains(peers, peer) {
		return peers
	}
	return append(peers, peer)
}

// SendToNeighbors sends message over one hop.
func (o *Overlay) SendToNeighbors(message wire.Message) {
	for _, neighbor := range o.getNeighbors() {
		o.host.Send(neighbor, message)
	}
}

// Flood passes message on toward every node. The node at which it originates sends it to
// all neighbors. Any other node sends it to its neighbors in other groups, but to only one
// owner of its own group, because each of those also receives it from other groups.
func (o *Overlay) Flood(message wire.Message, isOrigin bool) {
	h := o.host
	next := h.GetOwner(h.GetGroup(), (h.GetSlot()+1)%h.GetLayout().Replicas)
	for _, neighbor := range o.getNeighbors() {
		if isOrigin || neighbor == next || h.GetLayout().Group(neighbor.Node) != h.GetGroup() {
			h.Send(neighbor, message)
		}
	}
}
